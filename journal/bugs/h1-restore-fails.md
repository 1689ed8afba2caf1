# `restore` failed beside a full or slow store (H1)

Found by the reviews of durability and of the transfer. The tests are in `tests/simulation/test_restore.py`.

| It showed as | Cause | Fix |
|---|---|---|
| One full store made it fail, with the advice to wait for itself. | The store read the log to find garbage, and answered with that error, which one store is enough for. | The store answers that it is full. |
| It failed if a request took over a second. | A long request is given up if its node is unready, as every store is without a log. | `restore` asks only whether the store is running. It takes all inventories at once, and waits beyond 20 s only for those that it needs. |
| It insisted on a keyframe that only one store had room for. | It took the newest on any store. | It takes those that the log had recorded ([L9](l9-restore-deletes-older-chain.md)). |
| A worker waited for ever for a version that was dropped. | Only the waits that existed at the moment of the restore were failed. | A restore ends the whole build. |
| After the loss of two machines with a store and a member of etcd each, the documented steps ended in a refusal. | They didn't say to replace the stores. | They do, and [`--accept-loss`](l4-empty-witness.md) is the way on. |

**Cost.** None known.

**Trying to break it.** `restore` worked beside a frozen, a dead, an empty and a lagging store. A full one was not tried again.
