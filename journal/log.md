# The log is one record

**Problem.** A commit must compare the head and the fence together. Stores must record keyframes
while the trainer commits. A write that times out may land later. And the log itself may be lost.

These were decided by argument and by tests, not by timing: etcd sees a few requests a second.

| Option | Verdict |
|---|---|
| A key each for head, fence and keyframes | Every change needs its own list of compares, and the logic lives in etcd requests, where no simulation can run it. |
| The same, with an entry for every kept version | Not needed. Each manifest names its base by checksum, so the head vouches for the chain. |
| **One record, swapped on its revision** | Chosen. Each change is a pure function of the record (`protocol/log.py`). |

What followed from it:

- **Writes can be raced across etcd's members**, like reads, since two copies of one compare-and-swap
  can't both land. A frozen member costs a quarter of a second.
- **"Read it back" is not enough after a timeout.** The first plan was to read the head and see. But
  the lost request may still be on its way, and land after the read. So a publisher takes the fence
  anew after any failure, and reads only then. That also tells the stores that the failed attempt
  can be deleted.
- **The log names the version to fold.** If each store chose for itself, two slow stores could fold
  different versions for ever, and no keyframe would have two copies.
- **Catching up is priced in one subtraction**: each entry carries the total bytes of all versions
  up to it, so a worker fetches no manifest to choose between chain and keyframe.
- **Stores and relays are listed in `cluster.toml`**, not in etcd. A node needs the file to find etcd
  in any case, and relays and workers then never depend on etcd's protocol or credentials.

**A wrong guess.** We took the new fence at the start of the *next* publish. A test that filled the
stores' disks showed the flaw: the failed attempt held its space until then, and the next publish
raced the collector for it. The fence now moves as soon as an attempt fails, and a full store
collects before it refuses.

## The design as built

### Admitting a rollout

A worker must never serve more than 3 versions behind, but it can't read etcd for each rollout. So each read gives it a *lease* of 15 s, and the publisher keeps commits at
least a third of the lease apart (`min_publish_interval_s`). The age of a worker's last read then bounds how many commits it can have missed. When that
bound is not enough, the rollout waits for a new read. When the lease has run out, the worker refuses.

A relay could replay an old read, so each worker sends a nonce. The relay combines its workers' nonces into one Merkle root, and a store
signs that together with the log's state. One read over the link thus answers the whole region. A commit notification has no
nonce, so it allows a swap but does not renew the lease. The worker then asks again with the same nonce, and so keeps its place in a read that is under way.
Once half of its lease is gone, it asks for a read at once, and doesn't wait for the relay's next. It also asks whenever its newest question is a third of a lease old, even if that is still unanswered.

### A damaged member of etcd

etcd doesn't check what it reads from its disk. So the log's record has a checksum, and a node compares each record that is new to it with a second member's.
One member's word is enough only if its record has a right checksum, and no other member contradicts it. The next change of the log overwrites a rotten record.
A member whose key has rotted stays apart until its data is replaced. `status` names either.

A store deletes released versions only once it has seen that the oldest keyframe that the log keeps is whole, on its own disk or another store's.

### A log that goes back

etcd can lose commits if it is restored from a backup. So each store and worker keeps a high-water mark of
the log, and rejects a state below it. A commit is *confirmed* once a majority of etcd have applied it and two stores have saved it in their
marks. Only then does `publish` return, or a worker activate it. One of any two stores has thus seen it, so a store checks with a second
before it signs a read. A lone store signs no read, since etcd's members can be resumed from a snapshot without any sign of it
in their answers. A store that has lost its mark counts again once it has heard from all the others.

`weightrelay restore` commits the head again, above every number that the stores have seen.
It carries on from the last state that they saw, so it keeps what that kept, and builds on nothing that was garbage by it.
If the stores can't show that state, or its head is not whole, published versions may be at stake, and it refuses.
