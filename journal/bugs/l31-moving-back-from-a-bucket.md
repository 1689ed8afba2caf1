# The steps for moving back from a bucket could leave versions behind (L31)

A lead of an independent test of the stores.

**Cause.** The page said to wait only for the head.

**Fix.** It says to run `weightrelay wait`, which asks for the recent and the kept versions on two machines' disks.

**Tests.** None of its own. The move itself was not run again.

**Cost.** None.
