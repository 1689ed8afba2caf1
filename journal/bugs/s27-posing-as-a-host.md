# S27: any worker could pose as a replica's host

**Found by** a review of the documents.

**How it showed.** A caller with the workers' certificate named itself as a listed host, and the first host took it in that host's place. It could also claim the first host's lease at the relays.

**Cause.** All workers shared one certificate, so nothing that a host had set it apart from any other worker.

**Fix.** Each listed replica has a worker's certificate with one more host name, in a folder of its own, and `trust/replicas` says which replicas do.
Every route between hosts asks for that name, of the caller and of the server. So does a relay, for a claim, a report or a goodbye in that replica's name.
Only `init` changes the list. If `rotate switch` did, a rotation could lock running hosts out.

| Other designs, judged on paper | Why not |
|---|---|
| Check the caller's address against the file | It fails behind address translation, and for spares. |
| A secret in each request | A host would give it away to a false first host. |

**Impossible for an unlisted replica.** Its hosts start from the folder that all workers share, under any name and address (P47, P80). A true replacement and an impostor then hold the same files and send the same bytes, and one must be admitted. Listing one host gives it keys.

**Tests.** `tests/security/test_replica_keys.py`.

**Cost.** A listed replica's hosts and spares can no longer run from the region's shared folder. A host keeps its connections to the other hosts in a pool of their own.
