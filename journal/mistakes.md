# One mistaken publish

**Problem.** Every worker gets the same version, so one slip reaches them all. A first user made
three, and each command exited with 0. `dtype=torch.bfloat16` rounded an FP8 model's FP32 scales.
Leaving out `files=` once killed vLLM, which was then out for 96 s after the next good version. An
adapter's folder in place of the model's did the same, for 150 s. Those are single runs on a CPU.

## Scales

| Option | |
|---|---|
| Refuse `dtype` for any model with FP8 tensors | Safe, but a model with FP8 layers and FP32 master embeddings would need a pattern for each. Integer formats have the same problem. |
| Keep every tensor with `scale` in its name | Misses `absmax` and `SCB`, and changes dense models that have a `norm.scale`. |
| **Keep a tensor by its name, or by the quantised tensor beside it** | Chosen. A wrong guess publishes a tensor exactly, which only costs bytes. |

Each rank decides from what it holds, so rank 0 checks again over the whole layout. A scale that has
an unusual name and lies in another layer than its weight is still rounded.

## Tensors and files

The publisher compares each version with the head's manifest, and refuses to drop, reshape or retype
a tensor unless told to. A change of dtype counts, since forgetting `dtype=` once doubles the size of
every worker's buffers. The command line checks before it takes the fence: otherwise a refused
command would still have stopped the trainer.

Files are inherited by the publisher, which fetches them once and sends them as unchanged chunks.
Letting workers keep their last files was weighed: a version would then mean different things on a
new host and an old one. If the head's manifest is lost on every store, a new publisher warns and
goes on, since its keyframe is the way to recover.

## Engines

A worker asks its engine about a version before it drains any rollout, and skips one that is refused.

- **Checking just before the load was not enough.** A bad version may come during the drain for a good
  one. So each version is checked as it arrives, and the newest that passed stays pinned.
- **An engine that maps its buffer would block the repair.** It pins one buffer and the refused
  version fills the other. Holding the swap back would keep that version from attached readers too.
  So the transformers engine, which is for small models, takes a copy when it refuses.
- **A check may be wrong.** vLLM's goes by the last version that loaded. So an engine that is too far
  behind to serve tries the newest version anyway, and a wrong refusal can't last.

A version with another `config.json` that vLLM can't start on still stops it. Only a second server
could tell, and the devices have no room for one.
