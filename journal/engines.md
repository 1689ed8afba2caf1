# transformers and SGLang behind the worker

Figures are from `python -m benchmarks.engine_swaps KIND` in `.venv-engines`: a model of
SmolLM2-135M's shape (269 MB in BF16), 10 swaps with nothing to drain, and 4 cores of a 32-core Xeon
that was **at a load of 50 to 80**. Trust the speeds only beside each other. SGLang had one thread.

| | transformers | SGLang 0.5.23 |
|---|---|---|
| Serving pause, median (range) | 5.7 ms (4.4 to 7.7) | 169 ms (154 to 216) |
| Mean logprob error against the trainer's model, at worst | under 0.0001 | 0.037 |
| The same for a version too old, at best | 0.09 | 0.43 |
| The worker's private memory | 336 MB, with torch and transformers | 58 MB |
| Tokens a second for 1, 8 and 64 choices | 7, 42, 73 | 7, 32, 73 |
| `/healthz` meanwhile, with a TLS handshake: median, worst | 16 ms, 46 ms | 16 ms, 59 ms |

The last row shows that a model in the worker's own process doesn't hold up its event loop. That the
weights aren't copied is tested by address.

## transformers

**Laying a model over the buffer.** Building it on the meta device and assigning tensors by name would
have meant our own rules for ties, renamed keys, joined experts and rotary buffers. Instead
`from_pretrained` gets views of the buffer as its state dict, and keeps them. Its report of missing
and stray keys, which it would only log, fails the load. Comparing addresses afterwards tells which
parameter is which tensor. If that is one to one, later versions only move pointers: 21 ms against
75 ms for building again, in one run with a token for each byte (a real tokenizer adds to the second).
If not, every version builds again, which is right for a Mixtral, and for a tied head that is published
as well and may later differ.

**Batching.** `generate` can't take on a request in the middle of a batch, so the loop is ours: a cache
padded on the left, which prompts join and leave between tokens. On one thread a step took 100 ms for
1 row, 135 ms for 8 and 396 ms for 64. At 64 rows, 57% is matrix products and 27% attention and the
copying of its cache; sampling is among the rest. A paged cache wasn't worth writing.

**What went wrong.**
- Four threads on cores that others used were far slower than one: a run that one thread finishes in
  about 12 s had not ended after 150 s. OpenMP's threads spin while they wait for one that has been
  preempted. With `OMP_WAIT_POLICY=PASSIVE` a step took 122 ms. A worker always shares its cores, so
  that is now the default. What it costs on an idle machine was not measured.
- At first only a load waited for the step in progress. But the worker lets go of its pin when the last
  request has ended, before the load. Now a request that is stopped outlasts its step.

## SGLang

**A real server runs on a CPU**, against expectation: it asks for CUDA's kernels, and has no build for
CPUs on PyPI. But installed without its dependencies beside vLLM's torch, it falls back on torch's own
operations. It needs 19 more small packages, and two operators declared so that torchvision imports
(`tests/engines/sglang_launch.py`). So there is no fake.

**Binding a request to a load.** Its `weight_version` is in whole replies, and not in streamed chunks.

| Option | |
|---|---|
| Ask for whole replies | A rollout that is stopped would have no tokens so far. |
| Use `/generate`, whose chunks have it | We would have to redo templates, tools and every OpenAI option. |
| Check the version before a request | A restart in between gives a wrong tag. |
| **Check it after the first chunk** | Chosen. One more round trip on loopback. Only one process is ever given a load's token, so if it answers before and after, it is the one that took the request. |

The contract restarts the server on other weights between a load and a request, and gets no chunk.

**Why no `/pause_generation`.** The gateway already holds requests back. And by its source, a paused
server takes updates without its lock, and a worker that died between pause and continue would leave
it paused. Aborting, waiting for a flush and updating needs no such state.

**What it doesn't check.** By its source, an update loads the tensors that it finds and asks for no
others, and a failed one "rolls back" by reading the same new path again. So the worker compares names
and shapes with the folder that the server was started on, and trusts no load that failed. Seen in
the tests: its chat stream gave 6 logprobs for 8 tokens, leaving out parts of characters.

**Not done:** the worker doesn't start SGLang, as it does vLLM.
