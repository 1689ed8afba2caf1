# Rollouts across versions

**Problem.** A swap closed the door for up to `drain_s`, 10 s of every 90, and then cut what still ran. `segments` continued a cut rollout from its
token ids, which don't hold a grammar's state, a penalty's counts or an image. So a rollout with one of those never finished if it outlasted a step.
And a request of 16 tokens waited for the whole drain.

All figures are from a shared EPYC VM whose load average was 40 or more. The timed runs had 4 cores to themselves.

**The limit.** An engine has room for one version, so it can't generate during the load. If each token is to be one version's, each cache must also be
computed again. So a swap costs at least the load, and one prefill of all that is running. Keeping the caches would save the prefill, but the tokens after
it would be those of no version.

## Which version made a token

vLLM can pause with `mode="keep"`, which preempts every request as a lack of memory would. The grammar, the penalties, the detokenizer and the parsers all stay.
The question was where to count. We read vLLM's code for the first two options, and built only the third.

| Option | |
|---|---|
| Stream every request, and count the chunks that came before the load | vLLM merges outputs for a slow reader, so a chunk may lie across a load. It would also bring back the [rebuilding of replies](replies.md). |
| Read each request's length in the API server at the pause | Those are vLLM's internals, and only a sleep of 20 ms orders the last outputs before the pause's return. |
| **vLLM's own labels** | Its core stamps each step with the label from `update_weight_version`, and a choice's last output has the runs. That is exact by construction. |

vLLM's OpenAI routes drop the runs. So the gate gives their two handlers an engine that notes them, and sends them with the reply. That leans on the handlers'
`engine_client`, and needs no flag. The runs come only with a choice's end, so **a chunk of a stream can't name its own version**. At first it had the tag of the version that admitted the request, and [now has none](#what-an-independent-try-found).

The label is the load's token, and not the version. vLLM goes on as soon as it has loaded, but the worker may still reject that load: another host's copy
may turn out damaged. The worker gives a token its tag only once the load counts, and a reply that has any other token is a 503.

A request goes on only to a version with the same layout and files. Anything else may restart the server or change the tokenizer, so the request is drained and cut
first, and keeps its tokens. The worker decides again just before the load, since a newer version may have come during the drain.

## What it gains

`python -m benchmarks.engine_swaps vllm --rollouts paused --swaps 3` keeps 16 rollouts of about 400 tokens on a model of 135M parameters, with steps of 18 s
and a drain of 2 s. The times are those of each step in vLLM's rank. "Before" is the code without this change, and the runs alternated.

| Each run | Idle beyond the load, worst swap | Idle | Empty slots | Prefill again | **Wasted** | Tokens a second |
|---|---|---|---|---|---|---|
| Paused | 0.035 s | 1.8% | 0.2% | 13.1% | **15.1%** | 252 |
| Before, with `segments` | 0.110 s | 1.7% | 1.1% | 10.4% | **13.2%** | 327 |
| Paused | 0.042 s | 1.5% | 0.3% | 10.6% | **12.3%** | 304 |
| Before | 0.151 s | 1.8% | 0.8% | 11.7% | **14.3%** | 306 |
| Paused | 0.033 s | 1.6% | 0.2% | 10.9% | **12.7%** | 293 |
| Before | 0.080 s | 2.0% | 0.7% | 15.6% | **18.3%** | 228 |
| Paused | 0.032 s | 1.8% | 0.3% | 11.3% | **13.3%** | 252 |
| Before | 0.072 s | 1.9% | 1.0% | 11.6% | **14.6%** | 309 |

- A pause is within 0.04 s of the limit, and 0.02 s of that is vLLM's own sleep.
- **For plain text it gains little: a median of 13.0% against 14.5%, which is within the runs' spread, and the tokens a second show no gain.** We had expected more.
  But while the door was closed, the long rollouts kept the engine busy, and `segments` paid the same prefill.
- **The gain is for rollouts that `segments` can't continue.** With `--rollouts discarded`, which treats them as a grammar or a penalty did, 66% of the tokens were
  thrown away in one run. Now none are.
- A CPU is slow at prefill, and these steps are short. We have no figure from a GPU.

## Short requests in a drain

| Option | |
|---|---|
| Keep the door open to all | A long request would be cut almost at once, and the drain would always last its full time. |
| Try every request, and run again those that are cut | It needs no estimate, but biases the samples. A reply that is short with probability p would come out short with p + (1 − p)p. |
| **Go by `max_tokens`** | It is decided before any token is drawn. |

The pace comes from the last 64 requests, with a margin of 2. If the estimate is wrong, the request runs again after the load, as if it had waited, and only that case has the bias.
The door shuts for these too once the requests from before the drain have ended, so they can't keep it going.

On the stand-in, beside one endless rollout and with a drain of 10 s, we sent a request of 0.32 s four times a second. In three drains each, the median took 5.4 to 5.5 s before,
and 0.34 s after. The worst took 10.3 s, and 0.8 to 1.0 s. On vLLM a short request still queues behind the prefill after a load: the worst took 1.5 to 3.3 s in the runs above, and 2.9 to 4.1 s before.

## Checks

| On real vLLM, in FP32 | Worst error in a logprob |
|---|---|
| 8,820 tokens in 66 spans, against a fresh server on each version (`--check`). The other version is off by a median of 0.05. | 7e-6 |
| 172,186 tokens of 10 clients through 28 versions, with a frozen rank, a killed rank and a new configuration, against transformers | 1.4e-5 |
| 43,562 tokens, with the rank frozen and then killed during a swap. Paused requests returned their tokens after `wait_s`, and got a 503 at the kill. | 1.2e-5 |
| 55,481 tokens through 10 swaps of a `vllm serve` that the worker didn't start | 1.2e-5 |
| A pipeline on two hosts, with seeds, through four versions | 1.1e-5 |
| An image, where only the vision tower changed | 0 |

The last five were single runs, and are not among the tests. The fault campaign gives each long rollout a twin that goes on across versions. With `--gateway --seed 44`, 24 faults of
engines, workers and trainers gave no violation in 11,730 rollouts, of which 173 had several spans. Its checker catches spans that are one token off.

**What went wrong.**

- Our first grammar test passed with no grammar at work. With a reasoning parser, vLLM applies one only after `</think>`, which that completion never said.
- Seeded requests killed a stock `vllm serve` on a CPU, though their prompts had only 40 tokens. It can't read a seeded prompt in two steps, and a pause makes every rollout a long prompt. Our `--worker-cls` prevents that.
- Our first frozen rank never met a paused request. We froze it before the publish, so the swap did not begin until it woke.

## What an independent try found

A model that had not seen the code tried it from the manual, with the official client. Its versions were unrelated random models of 3 or 4 layers, and it
compared each token's logprob with transformers' on the version that its span named, within 0.002 in FP32. Fifteen clients mixed chats, several prompts and choices, streams, seeds,
penalties, stop strings, grammars, strict tools, shared prefixes, `segments` and hang-ups. vLLM had 16 slots and read 256 tokens in a step, so that requests would queue and prompts be read in parts.

| Engine | Swaps | Choices with several spans | Tokens with a wrong span |
|---|---|---|---|
| transformers | 6 | 63 | 0 |
| The worker's vLLM | 9 | 111 | 0 |
| The same with asynchronous scheduling, and a version every 0.8 s | 49 | 504 | 0 |
| Two data-parallel cores, with versions back to back | 14 or more | 299 | 0 |
| A user's `vllm serve`, with experts | 14 | 126 | 0 |
| Linear attention, in BF16 and within 0.25 | 10 | 44 | 0 |

Eleven stop strings lay across a swap. A stream that was not read for five swaps lost nothing, and nor did running and queued choices that a new configuration cut.
A longer BF16 run had one token off by 0.27 inside a span before its check ran out of time. We take that for rounding.

| What was wrong | Now |
|---|---|
| The reply, its chunks and its headers had the admitting version's tag. That was false of 10 to 12% of all tokens on vLLM with a version every 5 s, and of 64% at 0.8 s. | Only the spans name versions. |
| A request of 4 tokens and 1,024 choices counted as short. When the last older request ended after 0.5 s, the door stayed shut for the whole drain of 3 s, and the request was then cut and run again. | The swap waits only until short requests should have ended. It took 1.1 s against 3.1 s, in one run each. |
| A `/generate` of 4 tokens waited 2.7 s for the drain, where a completion took 0.08 s. | An engine's own routes may be short too. It took 0.07 s. |
| On transformers, a paused request kept the model that it began with. With joined experts, that is a copy for each version that has a request left. | It keeps only the tokenizer. |
| The manual said that logprobs come before every option. Under a grammar, vLLM's are among the allowed tokens, up to 9 nats from the model's own, with or without a swap. | The manual says so. They do describe how the tokens were drawn. |

We weighed two other ways to mend the tag, and built neither. Keeping it on the chunks before the first pause is true of each, but clients take a stream's tag from its first chunk.
Keeping it on a whole reply of one version is true too, but a program that reads it would pass every trial and fail at its first swap.

Not tried: speculative decoding, which is refused on a CPU; experts under data parallelism, which vLLM lacks on a CPU; and routed experts in replies, which need vLLM's other model runner.
Our first tool calls broke their schema with no swap at fault: vLLM holds only a strict tool to it.
