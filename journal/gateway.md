# The gateway, and how an engine swaps

All figures are from a shared 32-core Xeon Sapphire Rapids VM, on four of its cores, while other work
kept its load average above 40. Every answer was recomputed from its tag.

## What to do with running rollouts

**Problem.** An engine has room for one version, a version is due within 30 s, and rollouts can last
longer than a step.

`make bench-gateway ARGS="policies --jobs 5"` runs each policy on a real worker for ten swaps. The engine
is the stand-in, paced, and logs what each of its 24 slots does. Times are a fifteenth of the real ones
and are shown as real: a step of 90 s, a load of 3 s, lengths log-normal (σ = 1) up to 300 s. That a
prompt's token costs a tenth of a generated one is an assumption. One run each, on the same draws.

| Median 5 s | Idle | Discarded | Prefill again | **Wasted** | Longest finished | Worst lag |
|---|---|---|---|---|---|---|
| Drain all | 49.1% | 0 | 0 | **49.1%** | 99 s | 119 s |
| Cut at once, discard | 5.8% | 13.2% | 0 | **19.1%** | 61 s | 11 s |
| Drain 10 s, discard | 10.0% | 9.2% | 0 | **19.2%** | 58 s | 18 s |
| Drain 10 s, segments | 9.4% | 0 | 1.1% | **10.5%** | 99 s | 21 s |
| Cut at once, segments | 6.1% | 0 | 1.5% | **7.6%** | 99 s | 10 s |

| Median 40 s | Idle | Discarded | Prefill again | **Wasted** | Longest finished | Worst lag |
|---|---|---|---|---|---|---|
| Drain all | 66.3% | 0 | 0 | **66.3%** | 260 s | 295 s |
| Cut at once, discard | 4.1% | 46.9% | 0 | **51.0%** | 75 s | 7 s |
| Drain 10 s, discard | 4.7% | 44.7% | 0 | **49.3%** | 78 s | 16 s |
| Drain 10 s, segments | 4.8% | 0 | 6.9% | **11.6%** | 300 s | 16 s |
| Cut at once, segments | 3.7% | 0 | 7.0% | **10.8%** | 300 s | 6 s |

The load alone idles 3.3%. The scaling makes the clients' turnaround and the fleet's own lag fifteen
times too large.

- Draining all wastes most, and breaks the 30 s.
- Discarding wastes half with long rollouts, and none longer than a step ever finishes, which teaches
  the policy to be brief.
- **Segments are what matters**, and the deadline hardly does. We expected the drain to save engine time.
  It doesn't: the slots that it idles cost what it rescues, or more.

The default stays at 10 s, since a client that knows nothing of segments then gets every short reply
whole and from one version. A lab that uses segments can lower `drain_s`. Long prompts, which each cut
must prefill again, would favour the drain; these were short.

Not tried: swapping under running requests and keeping their caches. It needs no second prefill, but
the tokens after it are those of no version, and nobody could check them.

## The interface

**The engine always streams to the gateway**, which joins the chunks for a client that doesn't. The
alternative was a `stop` that makes the engine return its tokens so far. That fails just when it is
needed, with an engine that is dead or frozen. Now a cut is only a closed generator. The price is below.

**A token binds each request to its load.** A health check before the request leaves a gap in which the
engine can restart on other weights. So polling only decides when to load again.

**The loader's pin can't be revoked, except by rot.** Under the usual rule ([pins.md](pins.md)), a load
that outlasts two steps would lose its buffer and start again, for ever. So the builder waits. It then
gets as long as the last load took, 1 s at least and `drain_s` at most, to reach the head before the
next load begins, or the engine would load a version that is old already.

**Those who waited go first**, even if a newer version is there, and take their turn before they prove
its freshness. Otherwise an engine that loads more slowly than versions come would never serve.

## What it adds

`make bench-gateway ARGS="latency --requests 400"` sends each request both straight to an engine's server
and through the gateway, and takes the difference of each pair. Only the gateway has TLS and a key, so
that counts them and the extra hop. The load average fell from 92 to 39 during the run. The target is
2 ms at the median and 10 ms at p99.

| ms, as median / p99 | Straight | Added | Added to the first byte |
|---|---|---|---|
| 16 tokens, streamed | 2.51 / 3.46 | **0.88 / 2.15** | 1.24 / 3.38 |
| the same, beside 32 streams | 3.45 / 5.28 | **1.00 / 2.95** | 1.29 / 3.92 |
| 256 tokens, streamed | 24.25 / 41.76 | -1.46 / 11.23 | 2.33 / 4.00 |
| 16 tokens, whole | 2.32 / 3.17 | **1.98 / 3.40** | |
| the same, with a prompt of 4,000 | 2.70 / 3.43 | 1.99 / 3.77 | |
| the same, short, beside 32 streams | 2.81 / 6.75 | 2.08 / 7.01 | |
| 256 tokens, whole | 20.29 / 26.06 | 10.11 / 23.66 | |
| 32 tokens 2 ms apart, whole | 66.68 / 67.58 | 2.54 / 4.32 | |
| the same, with 4,000 and 32 streams | 66.57 / 69.51 | 2.28 / 6.27 | |

**Short streams meet the target. Whole replies meet its p99, and are at or just over its median.** Two
earlier runs gave 1.75 and 1.56 ms for 16 tokens whole. A fourth, at a load of 22 to 29, gave 1.47 / 3.12 for
that, 1.06 / 2.37 streamed, 2.85 / 4.99 paced and 10.0 / 22.3 for 256 tokens whole. We have no run on a
quiet machine.

- 256 unpaced tokens miss both. They come every 80 µs, and the server spends about 40 µs more on
  streaming each, which the straight request doesn't. That is the price of always streaming. It stops
  adding up once tokens come more slowly than they can be sent, as the paced rows show.
- We guessed that pacing would leave only the stream's 0.9 ms. It doesn't: the worker spent 1.5 ms of CPU
  on a one-token request when they came back to back, and 2.8 ms when they came 40 ms apart, its
  background work included. Cold caches on a crowded machine are our guess. The profile is flat, and
  most of it is aiohttp's server and client.

## Faults

`python -m tests.faults --gateway --seed 6 --jobs 2 --faults 40 --minutes 5`, with `--kinds` naming the four
engine faults and sixteen of workers, relays, links and the trainer, struck 31 in its time: 9,031 rollouts
checked, no violation. The engine is the stand-in, made to take a copy and to fail. `make test-checker`
shows that five gateways broken on purpose are caught.

## The design as built

An [engine](../docs/engines.md) holds only one version. So before it loads the next, new requests wait, and running ones finish or are cut at a
deadline. The worker's gateway passes on the engine's own reply, and adds the tag. To cut a rollout it has the engine abort it, so the reply has the tokens so far.
Short requests don't wait. One that asks to go on [across versions](../docs/rollouts.md#rollouts-longer-than-a-step) is only paused: the engine drops its cache, and says which load made each of its tokens.

A host may have several engines, each with its own drain and load, and a request goes to the least busy one that has the newest version. An engine that lags far behind the others loses its pin to the next version, and its load is ignored.

A version that can't load would stop every engine at once. So the engine is asked about each version while it still serves the old one, and one that it refuses is skipped.

An engine that had restarted could answer with other weights than its tag names. So each load has a random token, every request carries
it, and the engine answers only if it holds that token.
