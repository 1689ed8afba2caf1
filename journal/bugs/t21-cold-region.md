# T21: a region that started with nothing was late

**How it showed.** 16 workers wait for a first version of 48 MiB at the brief's ratios, and three usual deltas follow. The link needs 123 s for them all, so they are due after 157 s.
They took 168 to 296 s, and each relay sent about 5 copies. Nothing had failed. Found by a tester of the transfer.

**Cause.** There were three. A piece is 1 MiB here, and a pair of them takes 4.7 s on the link.

- Once version 2 was committed, workers took no more of the keyframe until they had its manifest. Since [versions cross in order](t3-dense-deltas.md), that came after the whole keyframe. They stood idle for over a minute.
- Workers stalled while they waited for the first pieces, and were unchoked. They then took each new piece from a relay, whose NIC is 80% full without that. So pieces took 15 s, and all stalled again.
- The keyframe's own manifest came 15 s late, behind three of its pieces.

**Fix.** A worker builds spans at the keyframe's version until the head is within reach. A slow piece of a new keyframe is shown only to its seeds until it has had time to spread.
And an awaited manifest may come from a second store.

| On real processes, one run each | The last worker served after | Copies over the link |
|---|---|---|
| Before | 226 s | 1.28 |
| With only the first fix | 206 s | 1.63 |
| With all three | 142 s | 1.07 |

**Test.** `test_a_slow_keyframe_spreads_through_the_mesh_while_it_crosses`.

**Trying to break it.** A tester found that a worker with no peers got a keyframe of 20 s after 40 s. Pieces are now held back only if the keyframe needs over 30 s (`test_a_worker_with_no_peers_has_a_keyframe_…`).

**Cost.** If such a keyframe's piece takes over a second on the link, a worker that reaches no peer gets it up to 60 s later, and the last one up to 20 s later. At 140 GB a piece takes 30 ms, and is not held back.
