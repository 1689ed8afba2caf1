# Comparing the trainer's logprobs with the workers'

## The problem

The hashes prove that an engine has the trainer's bits, and nothing proved that it computes the same function of them. Two checks guessed at that from one side each.
The publisher's trial ran the user's code on eight made-up tokens, and the self-check compares an engine with transformers on 48. A review altered a trainer of SmolLM2-135M,
and scored 2,048 sampled tokens once with each alteration:

| Trainer | Mean absolute gap | The trial |
|---|---|---|
| Sound | 0.031 | passed |
| GELU for SiLU | 1.05 | refused |
| Logits x 0.7, in code that raises in the trial | 0.43 | **passed** |
| Logits x 0.8 after 128 tokens | 0.18 | **passed** |
| Logits x 0.95 | 0.065 | refused |
| Sound, with FP8 weights on one side | 0.108 | |
| 3% of the weights one step off | 0.033 | |

So a direct comparison sees more kinds of fault, and fewer small ones. It can't replace the hashes. [The manual](../docs/logprob-check.md) has today's tables.

## The statistic

We sampled from SmolLM2-135M-Instruct and from Granite 3.1 1B-A400M, which has 32 experts, and compared candidates on the same pairs.

| Candidate | Sound pairs | Faults | Verdict |
|---|---|---|---|
| The largest difference | 0.3 to 0.5 for the dense model in BF16, and experts flip | 0.9 for logits x 0.95 | One token decides, so it grows with the sample. Dropped. |
| The mean over a whole rollout | 0.03 to 0.18 | 0.038 for logits x 0.8 after 1,984 tokens, beside 0.032 with no fault | Blind to a late fault. Kept, but over doubling windows at both ends too, with each token capped at 1. |
| The slope of the difference against the logprob | 0.001 for the dense model, 0.007 in FP8 | -0.055 for logits x 0.9, whose mean of 0.135 is that of sound FP8 | Kept. A missing scale, a cap and a temperature on one side are the usual faults. |
| The same, with differences capped at 0.3 or 0.15 | Experts: 0.009 and 0.010 in place of 0.011 | -0.037 and -0.031 for logits x 0.9 | It shrinks the signal more than the noise. Dropped. |
| The mean, divided by the tokens' uncertainty (1 - p) | Not measured | | It would see more at low entropy. But the plain mean falls there (0.02 for greedy tokens), which leaves room for large models that we can't measure. Not built. |

Both limits widen for small samples. The mean's also forgives two capped tokens, and equal rows count once, so one flipped expert at the start of a group's rollouts can't trip it.
We drew 2,000 samples of 1 to 8,192 tokens from each sound pair to see how near any came.

## Wrong guesses

- **That rounding has no slope.** Experts have +0.011 in BF16, and +0.023 in FP8. The first limit of 0.02 would have stopped sound runs.
- **That the version tells the precision.** We first set 0.18 for versions in 16 bits, and twice that for FP8. Then vLLM with `--kv-cache-dtype fp8` gave 0.182 on a BF16 version, and tripped it at 1.11.
  The trainer can't see that setting on a server that the user starts, so for a while the limit was 0.27 for all, and 1.5 times that for a version in FP8. That lost logits x 0.95 and YaRN. Workers now tell their cache's precision.
- **That a version with any tensor of bytes is quantised.** An adapter's configuration is such a tensor, so only matrices count.

## Limits that follow the pair

One limit for all passed YaRN on one side (0.216, or 0.79 of the limit), though the sound pair has 0.033. The sound pairs differ by three things that can be known: experts, quantized weights and a quantized cache.

| Option | Verdict |
|---|---|
| Take a run's first gap as its noise | The usual fault is there from the first step, and would become the baseline. Not built. |
| Put the cache's precision in each reply | A trainer's own client would have to carry it into each `Segment`. Not built. |
| Ask a worker, only when the answer could change the verdict | Chosen. A sound run with plain caches sends no request, and a worker that doesn't answer keeps the old limits. |
| A dense model's slope limit of 0.02 at every size | The worst of 2,000 small sound samples came to 0.73 of it, on 32 tokens. With 0.12 / sqrt(n) more, it is 0.45. That is kept. |

We sampled the dense model and the one with experts again, with transformers. The sound pairs came to 0.26 and 0.21 of their new limits, and to 0.45 and 0.53 in the worst small sample. The second had no rollout over 256 tokens. vLLM at a temperature of 2, the noisiest dense pair, came to 0.44 and 0.46.
The dense limits are at least 1 / 2.25 of the old ones at every size, so no other recorded dense pair can exceed 2.25 x 0.34 = 0.77. The limits for a quantized cache and for quantized weights are unchanged.

| Fault | Share of the old limit | Of the new |
|---|---|---|
| YaRN x 4 | 0.79 | 1.77 |
| One MLP of 30 left out | 1.01 | 2.27 |
| Logits x 0.95 | 0.63 | 1.08 |
| Logits x 0.8 after 1,984 tokens | 0.71 | 1.31 |
| RoPE's base / 2 | 0.39 | 0.88 |

A limit of 0.09 would see the last of these too. But sampling at a temperature of 2 gives 0.056, and no large model or GPU has been measured, so we kept the margin.

## Images and sounds

The trainer already has the processed inputs, so `step` takes them by index, and fetches no URL itself. Under FSDP an encoder's collectives must run on every rank, so samples with the same names of inputs are scored together,
and a rank that has none borrows another's inputs. No sound pair of a real engine with images has been measured, and an engine may resize otherwise, so these rollouts have the wider limits.

Workers score by token ids, which hold no image, so an asynchronous trainer's older rollouts were left out at first. The check now asks for a few short rollouts of the same prompts on the present version, and training waits for those, once in `every` steps.
Scoring the old reply as the end of a chat would need no wait. It was not built, since it needs logprobs for a chat's prompt, which OpenAI's API lacks, and the reply's text may be tokenized otherwise.

## Who is at fault

A worker that differs is not blamed on the other workers' rollouts alone. If every engine goes wrong after 1,024 tokens, only the worker with the long rollout differs.
So the others score the disputed tokens themselves, and a worker with 70% of the suspect's excess counts as differing too. Scoring reads a prompt, and can't show a fault in decoding.
So several workers whose own rollouts differ raise the error even if the scores agree, and no more than half of a fleet is ever excluded.

We considered having all workers score in every check, which would cover a fleet sooner. It misses faults in decoding, and makes a vLLM on a GPU compute the logits of a whole prompt, at a cost in memory that we can't measure here.
So workers score only for an asynchronous trainer, or to settle a dispute. A check then covers 8 workers for each rank, or 32 by scoring.

## Leaving the trainer alone

- **TRL.** The loss's own logprobs would cost nothing. But they come after the temperature, which engines leave out, and after the rewards and advantages, which a faulty worker's rollouts would have entered.
  So the connector calls the same method earlier, at a temperature of 1, and has those rollouts made again. A subclass that changes logprobs in `_compute_loss` itself is not seen.
- **Eval mode** turns off dropout, which would be a gap, and counters such as a router's. Code that acts only in training is therefore not seen.
- **Random numbers** are rewound around each draw. Rewinding once at the end [repeats other threads' draws](bugs/x-a-publish-rewound-random-numbers.md). A forward pass that draws from Python's or numpy's generator is not rewound.
- **Autocast** caches a weight's cast, and one that was made without gradients must not be reused for training. The tested torch didn't do so even without our step, and older ones were not tried. **FSDP2** keeps the root's weights gathered after a forward pass. The check clears both.
- **Ranks** each score their own rollouts, and one that has fewer repeats the others', so FSDP's collectives match. Only the first rank asks workers, and all act on its verdict.

Nothing ran on a GPU, under tensor or pipeline parallelism, FSDP1 or DeepSpeed. FP8 was emulated by rounding, except for vLLM's cache.

## The gaps of sound pairs, in full

The dense model is SmolLM2-135M-Instruct, and the one with experts is Granite 3.1 1B-A400M. Each engine sampled 8 rollouts of 256 tokens and 2 of 768 or 2,048, on a CPU.
FP8 weights and inputs were emulated by rounding. No GPU and no larger model has been measured. `.venv-engines/bin/python -m benchmarks.logprobs` prints these figures.
A share with "at most" is a bound, which follows from a measurement against wider limits.

| Model | Form | Engine | Gap to a trainer in BF16 | In FP32 | Share of the limit | In the worst of 4,000 small samples |
|---|---|---|---|---|---|---|
| Dense | BF16 | SGLang | 0.034 | 0.026 | At most 0.43 | At most 0.77 |
| Dense | BF16 | transformers | 0.033 | 0.027 | 0.26 | 0.45 |
| Dense | BF16 | vLLM | 0.033 | 0.027 | At most 0.48 | At most 0.72 |
| Dense | BF16, at a temperature of 2 | vLLM | 0.056 | 0.044 | 0.44 | 0.46 |
| Dense | BF16, greedy | vLLM | 0.020 | 0.015 | At most 0.32 | At most 0.54 |
| Dense | BF16, with an FP8 cache | vLLM | 0.182 | 0.179 | 0.74 | 0.84 |
| Dense | FP8 weights | transformers | 0.110 | 0.107 | 0.26 | 0.45 |
| Dense | FP8 weights and inputs | transformers | 0.129 | 0.127 | 0.31 | 0.57 |
| Dense | LoRA | transformers | 0.031 | 0.027 | At most 0.34 | At most 0.77 |
| Dense | LoRA | vLLM | 0.036 | 0.029 | At most 0.36 | At most 0.70 |
| Experts | BF16 | transformers | 0.039 to 0.048 | 0.046 | 0.21 | 0.53 |
| Experts | BF16 | vLLM | 0.046 | 0.046 | At most 0.45 | Not measured |
| Experts | FP8 weights and inputs | transformers | 0.159 | 0.157 | 0.42 | 0.73 |

## Which faults it sees, in full

These faults were put into the dense model's trainer. The figures after the gap are shares of the limit, so one above 1 is seen.
**On 4,000 tokens of a dense model in BF16, the smallest changes that are seen are a gap of 0.13, and logits that are scaled by 5%.**
The smallest gap is 0.19 with experts, 0.29 with a quantized cache, and 0.43 with quantized weights.

| Fault | Gap | 2 rollouts of 2,048 tokens and 6 of 256 | 8 of 256 | 8 of 32 | The first, against FP8 |
|---|---|---|---|---|---|
| Logits x 0.7 | 0.477 | **3.86** | **3.31** | **2.52** | **1.21** |
| Logits x 0.9 | 0.137 | **1.89** | **1.50** | 0.86 | 0.62 |
| Logits x 0.95 | 0.073 | **1.08** | 0.90 | 0.59 | 0.33 |
| Logits x 0.97 | 0.051 | 0.68 | 0.58 | 0.40 | 0.31 |
| Logits x 0.99 | 0.036 | 0.29 | 0.27 | 0.18 | 0.30 |
| Logits x 1.05 | 0.070 | **1.13** | 0.96 | 0.56 | 0.47 |
| Logits x 0.8 after 128 tokens | 0.261 | **2.63** | **2.00** | 0.17 | **1.04** |
| Logits x 0.8 after 1,984 tokens | 0.039 | **1.31** | 0.24 | 0.17 | 0.43 |
| Logits capped at 30 | 0.627 | **5.66** | **4.01** | **3.07** | **1.53** |
| GELU for SiLU | 0.548 | **4.56** | **4.54** | **3.52** | **1.35** |
| RoPE's base / 10 | 0.296 | **2.41** | **2.31** | **1.43** | 0.82 |
| RoPE's base / 2 | 0.110 | 0.88 | 0.81 | 0.45 | 0.40 |
| RoPE's base x 1.1 | 0.039 | 0.32 | 0.27 | 0.18 | 0.30 |
| YaRN x 4 | 0.216 | **1.77** | **1.65** | **1.22** | 0.59 |
| A sliding window of 1,024 | 0.185 | **3.29** | 0.24 | 0.17 | **1.17** |
| One MLP of 30 left out | 0.264 | **2.27** | **2.26** | **1.78** | 0.72 |
| An adapter on one side | 0.060 | 0.49 | 0.47 | 0.36 | 0.33 |
| The norms' epsilon / 10 | 0.033 | 0.26 | 0.25 | 0.17 | 0.31 |

It does not see code that acts only in training mode, nor options of sampling.
A vLLM with `--logprobs-mode processed_logprobs` reports logprobs from after the temperature and `top_p`, so it differs from the trainer in any request that sets those. Leave that flag out, or do without the check.

## What a check costs

A check is one forward pass over up to 8 rollouts on each rank, and takes fewer once they have 16,384 tokens. For 8 rollouts of 256 tokens of the dense model, on 4 Xeon cores, it took 2.1 s,
where the forward and backward passes over the same rollouts took 7.5 s. At one step in ten, that adds 3% to those passes, and less for a larger batch. A step between two checks took 0.02 ms.
