# H34: full stores crashed the etcd beside them

**How it showed.** All three members died of "no space left on device", and `prune` then failed. Found by an independent test of the operator's tools.

**Cause.** `run` keeps both in one root, and a store left only 256 KiB of its file system.

**Fix.** A store or relay leaves 1 GB for each member of `run`'s beside its folder, on the same file system. A file of ballast was no answer, since the store would take whatever it gave up.

**Tests.** `test_a_store_leaves_room_for_the_member_of_etcd_beside_it`.

**Cost.** 1 GB of such a disk.
