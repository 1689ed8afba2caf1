# The logprob check under verl, and from the callback alone

**The problem.** [The check](logprob-check.md) was made only where our code saw rollouts. Under verl, and with `PublishCallback` alone, an engine could compute otherwise than the trainer by any amount.
We had written that neither could do it. That was wrong: the callback has the model and the cluster's address, and verl's driver has both sides' logprobs.

## The callback

It needs sequences to score. These options were weighed by reading, and only the last was built.

| Source | |
|---|---|
| The trainer's data loader | Iterating over it draws random numbers, and uses up a stream. GRPO's has no tokens. |
| A hook that copies a batch | A batch may be packed or padded, and the publisher inspects a model's hooks. |
| Random tokens or a fixed text | The limits were measured on text that the model had sampled. Each run would also pay for forward passes where no engine serves. |
| Texts that a worker writes once | They are of the kind that the limits are for, and their coming proves that an engine can be reached. This was chosen. |

The texts then go through the check's path for asynchronous trainers. A worker that alone differs raises, since excluding it from the callback's own client would keep no rollout from the trainer.
The texts have at most 256 tokens, so a fault that begins later is seen only by a check on real rollouts.

## verl

| Place | |
|---|---|
| The checkpoint engine | It has the training engine, but neither rollouts nor a route to the servers. |
| A registered trainer class | It would need a new `trainer_mode`, which the user must set, and by which verl looks up other settings. |
| verl's metric `rollout_probs_diff_mean` | It mixes stale rollouts with fresh ones, and nothing acts on it. |
| Wrapping `_compute_old_log_prob` | `build_topology` runs in the driver before the first step, so this is on by default. It is a private method, but the extra allows only verl 0.10. This was chosen. |

An asynchronous run may have no fresh rollout after its first step. So the engines score stale ones as prompts, by the request that verl uses for a teacher, and an answer counts only if it is tagged with the same update.
Those scores have no temperature, so at any other than 1 the actors make a pass of their own.

The tests run verl's own trainer method and configuration, with stand-ins for its actors and engines, which need GPUs.

## What has no logprobs

- A folder or a `state_dict` holds no code, so nothing can compute what the trainer would.
- `Publisher.publish` may be given a module, but not its inputs, its autocast or its pipeline's schedule. A wrong guess at those would stop a sound run, or hang its ranks. `LogprobCheck` takes them as `forward`.
- A callback without the API key, or whose workers have no engine, can reach no engine's logprobs.
- Under DeepSpeed's sequence parallelism, the model's attention takes only a rank's part of a sequence, unless `sp_disable_in_eval` is set. The warning names that setting.
- verl's backend under a driver of your own sees only tensors.

Without a trainer's logprobs, only the self-check is left. It now reads MXFP4 too, which was tested against transformers' loader, and on no engine. It still compares nothing for a quantized cache or other formats, and warns of that.
