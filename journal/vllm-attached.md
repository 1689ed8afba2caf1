# A vLLM that the user starts

## The problem

A trial as a new user ended with "it owns my vLLM, and hides its routes". Labs start `vllm serve` from their own images and launchers. Ours was the
worker's child, pinned to one release, and `url` was an unknown field. `/tokenize`, `/health`, `/generate` and vLLM's metrics were all 404.

The child had made three things easy. Nobody else could reach it. A server in an unknown state was killed. And it started on random weights, so
whatever a reload forgot was easy to see. Each needed a replacement.

## The way in

| Option | Verdict |
|---|---|
| vLLM's development routes (`/pause`, `/collective_rpc`, `/resume`) | Not built. A load would be several calls, anyone could make the same calls, and nothing would tie a reply to a load. |
| A backend for its weight transfer | Not built. It is driven through those same routes. |
| A plugin by entry point, with no flag | Not built. A general plugin would run in every vLLM that has our package installed. An endpoint plugin is for adding routes, and we must shut some. |
| **`--middleware` and `--worker-extension-cls`** | Chosen. The child used them already, so it is now the same server with the same flags, and one class loads and asks both. |

The third flag, `--enable-scale-out`, is vLLM's own switch for the routes that decode a cut rollout. We could have added those routes to its
application behind its back, and chose the flag. `--served-model-name` would have been a fourth, so the worker changes the name in both directions.

## In place of killing it

- **Each load names an epoch.** Tokens already kept replies right, but not loads. A load of an adapter alone assumes the base. If the server were replaced
  between the worker's look and its order, the adapter would be served on the start's weights, under a good tag. So a load is a compare-and-swap.
- **A load runs to its end** when its worker has gone. Its token is then known to nobody, so it may read rubbish. It holds the buffer's reader lock, so the
  next worker frees no memory under it. The ranks agree that all have opened the buffer before any touches the model.
- **A second load is refused, and not queued.** Queued loads would read buffers that their workers had long unpinned.
- **A rank that raises in a load marks itself broken**, and `/health` fails. We don't end the process, since whoever started it decides that.
- **One worker at a time**, by name and folder, so a restarted one needn't wait. Two would be safe anyway, but would undo each other's loads for ever.
- **The key is vLLM's own.** vLLM checks it only under some prefixes, and inside our middleware, so the door checks it too. Proof by a file in shared memory
  would have needed no key, but every local user can write there.

On the way we found that the `repr` of an aiohttp error may hold the request's headers. It went into `/status`, so it now leaves those out.

## The self-check

The plan was: a server that started on some weights must give the same logprobs after we load them. **That passes the very bug that the check is for.**
A copy that a layer derives at the start, and that no reload renews, is of those same weights. The child's check works only because its reference comes
from another process than the one that is checked. No single start can give that.

| Option | Verdict |
|---|---|
| Demand two starts, the second on dummy weights | Complete, but a fleet's launcher can't do it unasked. It is built, as a step to take once for a new architecture. |
| Change one kind of tensor at a time, and see the logprobs move | Not built. It takes 10 to 20 loads, and misses a copy that only decoding uses, as in MLA. |
| **Load halved weights, and name each tensor that has not moved** | Chosen. Layers without weights, and tensors of one value, are left out. It found a planted copy in Qwen2 and in DeepSeek-V3, and no constant in either. |

It can't see a number in a Python attribute, or a copy inside a kernel. A model with such a number did pass after a start on real weights,
and was refused after the start on dummies, with logprobs off by 1.23. At first only the documents said so. [Now it is refused](#what-an-independent-try-found).

The check uses the server's own folder, and not a version. A server that starts in the middle of a run has weights that no worker holds any more.

## Under faults

`python -m tests.engines.vllm_lasting --seed 1` ran a real `vllm serve` through 21 swaps under 8 clients. It killed the worker, also in a load, froze the API
and a rank, and twice replaced the server in a load. All 874 samples had their tags' logprobs. The frozen API was reported after 11 s, and the rank after 16.
A killed worker recovered in 0.6 s, where a child's start had taken 22.

`python -m tests.faults --lasting` runs the real door and gate before a stand-in. 14 faults of workers and servers broke no promise in 3,276 rollouts. Its first run
failed on the traceback of the load failure that it had planted, since that server writes to its worker's log. Only that one error is now left out.

On a CPU we first only advised our worker class. But a seeded request that is paused across a load kills the stock one, so a server without it is refused.

## Routes

Each engine lists its routes, and all others are shut, so a new release can't open one. Bodies are still parsed, and get the same refusals.
SGLang's `/server_info` only reads, but tells its key. `/v1/messages` has no word for an unfinished reply, so a cut is an error there.
At first the engine was told of such a cut too, and a test caught its partial reply overtaking the error.

## New files

A published folder and then TRL's callback restarted every vLLM at once, and that version took 62 s.

Our first guess was to compare the files as JSON. For SmolLM2 that fails: `rope_theta` becomes `rope_parameters`, `head_dim` appears, the chat template moves
to its own file, and three files go. But transformers' own writing is a fixed point, so we compare what it writes for each set. A real `GRPOTrainer` then
still differed in how it pads and truncates, and gave the base model a pad token. Without those, both SmolLM2-135M and its Instruct model compare equal
after a training step. Any other setting counts, known or not.

For files that really differ we weighed three orders.

| Option | Verdict |
|---|---|
| A delay by a hash of the name | Nobody knows how long a start takes, and two workers would land in one wave half of the time. |
| Leases from a relay | A region has two relays, and each would grant its own half. |
| **Two waves by sorted name, judged by a relay from its registry** | Chosen. It has no state, and both relays give the same answer. |

More waves don't fit. A worker may serve for three more steps, or about 270 s, which we expect to be about one start on GPUs. The price is that the second
wave misses the 30 s. If a start takes longer than three steps, the second wave goes anyway and the region has a gap.

## What an independent try found

The try ran its own `vllm serve` on a tiny Qwen3, with adapters of three ranks that came and went, and five clients on all seven ways to generate. It killed, stopped and froze
the worker, and froze and replaced the server. All 1,073 replies had the right tag. Mean logprobs were within 0.03 of transformers in FP32, where the version
before was off by at least 0.33. The routes without logprobs were compared only by the start of their greedy text. Every other route of the server was shut or only read,
and nine mistakes in the setup were each refused with their cause.

| What broke | Now |
|---|---|
| One request killed the server. `/render` leaves `skip_reading_prefix_cache` false, and with that and `prompt_logprobs`, `/generate` read unwritten memory for a cached prompt. | vLLM decides that option anew. |
| A model that keeps a number from its start passed the self-check, and was served with logprobs off by 1.04. | It is refused: see below. |
| Files passed for the same though their key order numbered two added tokens the other way round, or turned GPTQ's rules round. | Order counts until transformers has written both sets, and among those rules. |
| SGLang puts back a `pre_tokenizer` and an `add_bos_token` that transformers overrides. It gives other tokens for SmolLM2's own files than for a trainer's copy, which passed for the same. | Those count for SGLang, so that pair needs a restart there. |
| `true` passed for `1`. | It doesn't. `1.0` still does. |
| A pad token that a trainer gave to GPT-2, or only to the tokenizer or the configuration, needed a restart. | It doesn't. |
| The tests took 125 s, much of it in the publisher's wait of 5 s between versions. | They skip that wait, and take 79 to 88 s on a busy machine, and once 142 s on a swamped one. |

**The self-check.** We found no check within one start that sees every stale value. A search of all Python objects would miss numbers and kernels' handles, and
a symmetry of the weights would differ for each model. So the start on dummies is now demanded, and its verdict is kept for the setup. Three dense
architectures in the tested release are excused. This is the tested list that [we once rejected](vllm-self-check.md), but a model that is not on it now costs one restart, and is not shut out.
The stale model was then refused at both starts. A Qwen3 with experts was refused, passed on dummies, and was served at once after a start on another step's weights.
That the three keep nothing on a GPU either is a guess.

**The filtered traceback.** Without the filter, three planted failures of a load left 25 tracebacks, and each was the planted error.
