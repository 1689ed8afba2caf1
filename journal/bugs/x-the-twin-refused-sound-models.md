# The trial refused sound models

**Found by** an independent test of [the twin](x-logits-changed-unseen.md), which caused all but the third.

| How it showed | Cause | Fix |
|---|---|---|
| A head's patch held `weight.data`, or a copy. | It kept real values beside made-up ones. | A tensor with a weight's shape and first row stands for that weight. |
| A router replayed recorded experts. | The trial's tokens got the last batch's. | Code that uses a kept matrix of integers is not judged, and is logged. |
| A wrapper blanked the prompt's positions, or padding of id 1. | Every input was ones. | Blank positions don't count, and other inputs are tried next. |
| A layer rounded to FP8, as the engine does. | The reference doesn't. | A cast to FP8 is precision, as one to BF16 is. |

A product with the head on the left, or with its `contiguous()`, also took 1 GB. Neither lays out the weight now.

**Still open.** Code that keeps only a slice of a weight is refused.

**Tests.** `test_code_is_refused_only_if_it_changes_the_logits`, `test_replayed_choices_of_experts_are_not_judged`.

**Cost.** One's own rounding to FP8 is published also without `quantize`.
