# The example

It has to learn visibly in a few minutes of CPU, show a tag at work, and give an honest ratio. Every
figure is from one unseeded run, on 6 cores of a busy 32-core Xeon (Sapphire Rapids, without AMX).

## The learning rate, and the ratio that came with it

`make example ARGS="--learning-rate X"`: 25 steps, each of 4 groups of 8 replies.

| Rate | Reward, first and last 5 steps | Changed, mean / last | Delta, mean / last | The last replies |
|---|---|---|---|---|
| 1e-5 | 0.30 to 0.80 | 1.8% / 1.2% | 1/138 / 1/191 | sentences |
| **4e-5** | 0.32 to 0.87 | 5.2% / 3.6% | **1/56** / 1/74 | sentences |
| 1.6e-4 | 0.25 to 0.86 | 15.4% / 12.2% | 1/22 / 1/26 | the three words, twice |

We chose 4e-5 from earlier trials in one process, where after 12 steps it had a reward of 0.95 and
1e-5 had 0.45. That gap didn't hold on the final task, and what is left of it may be noise. The
highest rate cheats. The ratio depends on the rate far more than the reward does, so never quote one
without the other. Adam's first step is the largest: 13.1% changed at 4e-5.

Ratios are of `Version.size_bytes`, manifest included, to the 269 MB of weights. They agree with the
proxies' counts: the versions were 302 MB, keyframe included, and each link carried 302.5 to 302.7 MB,
rollouts included. On the last step's checkpoints, `make bench-codec` gives 5.92 bits for each change:
1.4% above the entropy, and 3.15 times smaller than XOR + zstd-1.

The run takes 4.5 to 5 minutes, of which a step is 8 s. Its processes peak at 7.8 GB resident.

## The model

The one real model that we know of in a package is a 4-bit release, with 16 levels for each 32 weights.
Whether a BF16 weight changes depends on its size, so we add uniform noise of one level's width, which
gives a smooth spread again. That costs quality: the loss on a page of English went from 2.94 to 3.20.
We didn't measure the ratio without it.

## What failed

- **Sampling at temperature 1.** This model then writes nonsense, and rates of 1e-6, 4e-6 and 1.5e-5
  were all at 0.3 or below after 12 steps. At 0.7 it learns. The engine reports logprobs before the
  temperature, and the loss uses the same, so the gradient is somewhat biased towards likely tokens.
- **Rewarding only the words and an end.** In 15 steps it wrote "Baby, Horse, Farm." and nothing
  else. Now a reply of under 8 words earns less.
- **Empty versions.** When every reward in a step was equal there was no gradient, and torch's AdamW
  skipped the step. 3 versions of 30 changed nothing, which flattered the mean ratio. The publisher's
  warning showed it. Gradients are now zeroed and not removed, so momentum carries on.
- **Workers that never wait.** Generating is cheaper than training, so the queue grew until everything
  in it was at the limit: 76 of 196 groups were dropped, and the outage was lost among them. With a
  queue of one, it is 2 of 102 in each run above, both just after the outage.

## The outage

Rollouts cross the same link as the weights, so a cut holds a reply back for a number of steps,
however slow the machine. Had the client reached the workers directly, the cut-off worker would have
refused after `cutoff_s`, and whether anything was dropped would depend on how long a step takes.
