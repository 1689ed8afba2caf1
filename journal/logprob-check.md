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
