# One version for an eval

## The problem

A new user's request with `weights_version: 3` got a 200 from version 12, since engines ignore fields that they don't know. No worker could be held at a version.
`export` on a rollout host needed the operator's keys, and took 90 s and 205 MB of the link, beside a relay that had 385 MB on its disk.

## The design

**A request's bounds are checked in the step that takes its turn or its pin,** so no swap can fall between. A field that looks like one of ours is refused.

**`worker --version` reads as `export` does,** by single requests to the relays, and shares only its buffers, engine and gateway with a live worker.
The other way was a live worker that is shown a log ending at N. It would let eval hosts feed each other. But the tracker would offer it to live workers as a peer,
its stalls would use the relays' quota of help, and each report would need an exception. We did not build that. The price is one copy from the relays for each reader.

**A relay gets a reader's piece as it gets one for a repair,** so the scheduler is unchanged. All readers ask the same relay for a given piece.
Three pieces cross at once for each relay, and they wait for new deltas. By arithmetic that caps a region at six pieces a round trip, about 440 MB/s at 150 ms. We did not measure a long link.

## Figures

`python -m benchmarks.evals`, with the whole cluster on 4 cores of a busy machine, over loopback, three runs each. The version is a keyframe and three deltas, whose size is the least that can cross.
Times are from the start of the process, with no engine.

| | 10 MB model | Fetched, of 7.06 MB | 800 MB model | Fetched, of 561.54 MB |
|---|---|---|---|---|
| `export` from the stores | 0.91 to 1.31 s | all, each time | 1.64 to 2.43 s | all, each time |
| `export`, cold relays | 2.81 to 2.87 s | 7.06 | 3.47 to 4.52 s | 561.54 |
| `export`, warm relays | 1.02 to 1.14 s | 0 | 2.02 to 2.40 s | 0 |
| `worker --version`, cold relays | 1.68 to 1.85 s | 7.06 | 2.29 to 3.09 s | 561.54 |
| `worker --version`, warm relays | 0.82 to 1.03 s | 0 | 1.17 to 2.07 s | 0 |

Cold relays cost one or two seconds at either size. They had just been started, and we have not traced it.

In the simulation, with 0.2 s of the link for a piece, three readers made a keyframe's 128 pieces cross 128 times, and 132 if a relay died.
At most 3 of them crossed among the 128 pieces of a live delta.

## What failed

With relays that had no room, one reader made 150 of them cross. Its requests waited behind the live delta for longer than its hedge, so it asked the other relay too.
A reader now waits four times as long for a relay that is alive.
