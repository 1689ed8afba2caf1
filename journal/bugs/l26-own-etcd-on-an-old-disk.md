# L26 (K4): in an etcd that a lab runs, a member on an old disk voted at once

**How it showed.** A review of the documents named it. B is down while A and C commit. C returns on an older disk, and B and C elect a leader without A, whose commit is then undone.

**Cause.** `etcd-guard` held back only an empty disk.

**Fix.** For a disk with data it now calls `weightrelay guard`, which is [the rule of `run`](l26-old-disk-votes.md), moved to `machine/turn.py`.

We weighed two other ways. A guard in shell can wait for all three, but can't order their logs, and the two that know least could still win.
And etcd's own `initial-cluster` would have saved the need for `cluster.toml`, but it is out of date once a member has been replaced.

**Tests.** The last two of `tests/deploy/test_etcd_guard.py`, which run the unit's command. With the old guard, the two members answered at once in both.
They replace an expected failure that gave the guard no other members to ask.

**Cost.** As under `run`, a member that restarts while another is down waits for it, or for `accept-loss`. Unlike there, so does one whose process alone has died, since no guard outlives it.
A restart takes the guard's start longer. etcd's machines and its image need weightrelay and `cluster.toml`. The image has not been built.

**Trying to break it.** An independent test found three ways in which the first fix kept two sound members from starting after a power cut. An empty member showed the others nothing. One whose etcd couldn't start had the first turn for ever.
And the guard listened only on the first of several peer URLs. All are mended (`test_two_sound_members_start_unaided_beside_a_bad_one`).
That mend needed to write beside the data, and kept etcd from starting where it may not. It now does without.
