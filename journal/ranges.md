# Ranges that end at layers and experts, and the bookkeeping of 1 TB

## Where pieces end

A host must fetch every piece that touches its part. Ranges were filled to 128 MiB in the order of names, in which expert 1 is followed by 10 and 100. With experts of 41 MB, most
pieces that a host needed held other hosts' experts too, and a busy neighbour could be most of their bytes.

| Option | |
|---|---|
| End ranges at layers, as an earlier branch did | It serves pipeline stages, but not experts. |
| Join experts in aligned blocks of numbers | There would be fewer pieces, but only for one way of dealing experts. Not built. |
| **A range for each expert, and for each large module of a layer** | It is right for any dealing. 1 TB has 24,551 ranges in place of about 7,400, and every node pays for each. |

Neighbours still share a range while they are tiny: 256 KiB for experts and their scales, and 4 MiB for consecutive layers. A first rule of 2 MiB for any layers gave the
28 MB of `fleet900` 17 ranges in place of 7; it now has 9. `standin` has 83 in place of 65, and 141 GB 1,153 in place of about 1,050.
If there would be more than 32,768 ranges, or more than 512 that average under 4 MiB, the limits double until there aren't. So nothing is refused, but experts then share ranges.

At 1 TB a twelfth of the layers fetches 1.000 times its weights, and 24 of 384 experts 1.002 times.

Compacted pieces were cut by a rule that every node knew, so changing the rule would have made stored ones unreadable. A manifest now lists its spans, and the rule is free to change.

## The bookkeeping

Seconds of one busy core, from `python -m benchmarks.planning`. "Before" is from an earlier measurement with 34,000 tensors; "now" has 141,000, and three times the pieces.

| Work | 141 GB, before | Now | 1 TB, before | Now | Its longest call |
|---|---|---|---|---|---|
| Opening a new layout | 0.70 | 0.01 | 4.5 | 0.25 | |
| Planning its ranges and spans | | 0.01 | | 0.31 | |
| Planning a chain of 21 | 4.2 | 0.55 | 40 | 4.1 | 0.003 |
| Planning a snapshot | 1.2 | 0.20 | 8.6 | 1.5 | 0.001 |
| Finding a delta's codings | 0.26 | 0.01 | 3.1 | 0.43 | |
| What a chain lacks | 0.02 | 0.02 | 0.19 | 0.69 | 0.08 |
| A full garbage collection | 0.06 | 0.02 | 0.35 | 0.03 | |
| Open manifests, in MB (23 before, 21 now) | 321 | 104 | 2,100 | 983 | |

Three rows miss the aim of half a second in all, though none holds the loop for long. A plan is about 20 numpy calls for each span. A second path for spans with nothing held would
save a thousandth of a compaction, and was left out. What a chain lacks is a listing of 560,000 files, which grew with the pieces. Remembering it would save that, but
a commit relies on those files being there now. With 500,000 tensors a layout opens in 0.6 s, and its ranges take 1.9 s, once.
[That second path was built later](terabyte.md).

## Compaction

A keyframe and 20 deltas, from memory, on 8 cores of a busy machine; three alternate runs each.

| Model | Before | Now | The loop's share, before | Now | Reads for each piece, before | Now |
|---|---|---|---|---|---|---|
| 2.15 GB in 32 tensors | 3.0 to 3.3 s | 1.5 to 1.8 s | 1.1 s | 0.45 s | 1.9 | 1 |
| 49 MB in 12,000 | 3.9 to 4.5 s | 1.8 to 1.9 s | 1.3 s | 0.6 s | 5.9 | 1 |

That is the sum of eight threads in place of four, a faster kernel, and these plans. They were not timed apart.
