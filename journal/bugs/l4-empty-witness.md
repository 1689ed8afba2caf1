# `restore` took an empty store for a witness (L4)

With one store empty, one behind and the third down, `restore` published an old version under a used number, and the third store then
deleted the newer ones. Found by the reviews of durability and of weakened promises.

**Cause.** Any two answers were enough. And `restore` asks twice, before and after its wait, but forgot the first answers.

**Fix.** At most one machine may be silent or not caught up, unless there is a bucket. Nothing older is restored than a head that a store saw,
in either round. Before it refuses for that, it has the stores fetch from each other, as they may hold the head only between them.

The way on is `--accept-loss`. It needs every store to answer, so a silence never drops a version. If too few stores remember the log, it
skips a million versions, fences and epochs. Otherwise a number could name two sets of weights, and workers would refuse for good.

**Tests.** `tests/simulation/test_restore.py`: `test_an_empty_store_is_no_witness_for_a_restore`, and the three after it.

**Cost.** A restore refuses where it used to guess: after the loss of two stores' disks, or of the head's pieces, it takes the flag.

**Trying to break it.** With two empty stores and a lagging third, `restore` refused, also after a forced one was killed half way.
The bug survived beside an empty bucket, which is now fixed.
