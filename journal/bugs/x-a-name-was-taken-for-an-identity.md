# A reader attached to the worker of another cluster of the same name

**How it showed.** A review used one launch script twice on the same hosts, with other ports and keys but the same `--name`. The second job's worker refused to start.
Its reader got the first job's version 1, with no error.

**Cause.** `attach` finds the socket by the cluster's and the worker's names, and the greeting had only the protocol's number.

| What could tell two clusters apart | Why it is not enough alone |
|---|---|
| The log's origin | A reader never reads the log, so it has nothing to compare. |
| The trusted keys | A cluster may have none, they rotate, and a reader may not be allowed to read them. |
| The servers' addresses | Containers of two jobs can share `/dev/shm` and use the same service names. |
| A random id from `init` | Older and hand-written files have none, and a copied file keeps its original's. |

**Fix.** The greeting has the name, the id and the addresses. The names must agree, so must the ids if both sides have one, and one address must be shared.
The id is not in the folder's name: a job that is launched again would then never free the buffers that its killed predecessor left.

**Everything else that a name keys on a host,** as read in the code:

| What | Finding |
|---|---|
| The folder `weightrelay-CLUSTER-WORKER` | Cluster `a-b` with worker `c` has the same one as cluster `a` with worker `b-c`. The greeting's name covers that. |
| `run`'s default data folder | A second cluster started on the first one's etcd and stores. It now has a mark with the id. |
| `Workers`' requests, and a `cluster.toml` that is replaced under a running node | Both compared only the name. They now compare the id too. |
| Buffers that a restart takes up or deletes | The folder's lock comes first, so a live worker's are never touched. A dead one's are hashed chunk by chunk. |
| A worker's data folder | It has the log's origin, and another log is refused. |
| The self-check's verdicts | They are named by a hash of the software and the model's settings, and hold for any cluster. |
| An attached vLLM or SGLang | Each load has a random token, which every request names. A second worker can take the server away, but can't mislabel a reply. |

**Tests.** `tests/cluster/test_other_cluster.py` and `test_a_reader_gets_no_pin_from_another_cluster_of_the_same_name`.
