# The steps show the head's precision

## The problem

Under mixed precision the callback publishes FP32 master weights in 16 bits, as autocast computes with them. A loss of the user's own may turn autocast off for
the head. The callback then rounded a head that the trainer doesn't round. An earlier check had caught that, but it [called the user's head](own-code.md#the-heads-precision), and was deleted.

## The options

| Option | Verdict |
|---|---|
| Keep every FP32 head | Nearly all are masters, and the engine would run in FP32 with twice the memory. |
| Refuse any loss of the user's own | Every trainer of TRL's has its own loss, and a callback is not given the trainer. |
| Read the low bits of the head's gradient | A frozen head has none, and a tied embedding or a fused loss fills them anyway. |
| Observe the operators of the first step | **Chosen.** One dispatch mode sees what is really multiplied, and calls none of the user's code. |

The head stays in FP32 if its unrounded weight, or something derived from that alone, is multiplied by another tensor in a product that may be learnt from.
The ranks agree on that, and the next version has the new layout. A later run starts with the FP32 head if the last version has it.

## Measurements

A tiny Llama's forward and backward pass took 103, 95 and 90 ms when observed, and 38, 39 and 39 ms when not, on busy cores. The gradients had the same bits.
Under Inductor on a CPU, an FP32 loss was seen, a BF16 one was not, and both stayed compiled. Nothing has run on a GPU.

## What a step cannot show

- **A job's first version.** Rollouts need it before any loss has run, and two trainers that differ only in their loss look the same until then.
- **A kernel that multiplies outside torch's operators,** as one in Triton may. One that rounds the weight in its registers and one that doesn't get the same arguments.
  The deleted check guessed from the dtype of the states.

## Later steps

At first only the first step was observed, so a loss that widened the head later was missed. Every step is now observed until one computes the head in FP32.
Hooks pause the observer in the model's trunk. A backward pass keeps the modes that it starts with, so a function mode pauses the observer before that call.
The head then stays in FP32 for the run, since each change of layout costs a keyframe. A first try gave the hook `always_call`, which made torch.compile compile the model again at every step.

A pass of a Llama with 16 tiny layers took 80 ms of processor time so, against 68 ms unobserved, on a busy machine. That is about 0.7 ms for each layer, whatever its size.

## Two threads left torch's flags set

`test_a_compiled_model_is_not_compiled_again_at_each_step` failed once in a whole run, with three graphs. Hooks were not the cause, as we first guessed.
A probe after other tests showed it again just after a test that publishes from two threads. Each dispatch mode saves and restores flags that torch keeps for the whole process, and the publisher's checks enter such a mode.
If two threads overlap there, the one that leaves last restores "in a mode" for good, and torch's guards then fail under the observer at every step. No result changes.
The overlap is rare, and six repeats of that test had none. Forcing it failed the first test. The publisher now lets one thread at a time into its modes.
