# Building ahead while the standby buffer is pinned

## The problem

In `standin` with `--rest 3`, a worker swapped 0.8 to 1.4 s after its last piece, where [an earlier trace](last-piece.md) with longer rests had found 0.3 to 0.8.
We had blamed the kernel, the scrubber and Python. So the benchmark now prints each thread's processor time between the call of `publish` and the fleet's first answers.

On an idle 32-core VM with AVX2, three deltas took 2.79, 3.54 and 3.90 s. The trainer took 2.11 s each time. The slowest worker used 1.7 to 1.9 s for its two passes, 0.3 to 0.4 on its event loop and 0.13 on other threads.
**So it stood idle for up to 1.5 s.** Long rollouts still pinned the version before last, which is in the standby buffer. Their limit is 10 s in that profile, and the next `publish` came sooner than that after the swap.
A pending version revokes no pin, so the worker did nothing until the last pin had ended. Any trainer that publishes more often than `pin_limit_s` meets this, and at worst a whole build follows the drain.

## The options

The times are processor seconds for each GB with AVX2, on a busy Zen 4. The usual pass takes 0.56.

| While the buffer is pinned | Afterwards | Verdict |
|---|---|---|
| Nothing, as before | 0.56 | |
| **Decode and hash into the cache, and keep only each chunk's hash and check** | 0.30, to decode again and compare the check | Chosen. It takes 48 bytes for each chunk. |
| Prove into a patch | about 0.19 (estimated) | A patch takes 7.5% of the model, which a host with two buffers doesn't have to spare. |
| Revoke the pins for a pending version | nothing | The version may never be committed, and rollouts would lose their promised time. |

With AVX-512 the second decoding takes 0.19, against 0.37. The work before it uses cores that would have been idle, and a build waits for at most 32 MiB of it on each thread.

Rule 2 holds as it does with one buffer. BLAKE3 and the check are computed from the same bytes, so bytes that have that check have that hash. A chunk with another check, as after rot in its base, is built again in the usual way.
The whole buffer is still read back after the commit. Models of under 32 MiB are left alone, since they are hashed in milliseconds.

## What it gives

`python -m benchmarks.fleet --profile standin --seed 771204 --compare none --rest 3` ran once before and once after, on idle 32-core VMs with AVX2. The two did not run in turn, and other changes lie between them.

| | Version 2 | 3 | 4 | 5 |
|---|---|---|---|---|
| Time-to-fleet before, s | 2.79 | 3.54 | 3.90 | |
| After | 2.83 | 3.11 | 2.92 | 3.34 |
| In that run, seconds from the slowest worker's last swap to the `publish` | 18.4 | 8.3 | 9.9 | 8.6 |

Version 2 meets no pin, and did not change. The others came within the pins' 10 s, as we had suspected. **The target of 2.3 s is missed, and pins are not all of the reason.**
The trainer ends after 1.9 to 2.1 s, and the last piece arrives 0.1 to 0.2 s later. The read-back alone then takes 0.2 s. The slowest worker's one core also has 2.1 to 2.4 s of work even without pins, which begins after 0.2 s.
Its Python profile is flat, and [three tries at its kernel](proof-speed.md#what-failed) gained nothing.
