# A trainer's own code needs its word

## The problem

An engine builds a model from `config.json` and the weights. If the trainer's model has code of its own that changes the logits,
rollouts come from another policy, under a hash that is right.

The publisher used to find that out by a trial. It copied the model with the trainer's closures, gave the copy made-up weights, rewrote
a wrapper's source where it couldn't call it, and compared the logits of eight tokens. That took 1,496 lines in eight files.
Three rounds of independent tests each found new faults in it, of both kinds:

| The trial missed | The trial disturbed |
|---|---|
| Code that needs a GPU, since whatever raised was passed with a warning | It put made-up values into queues and logs |
| Code that acts only on long texts, inside a LoRA layer, or on a batch's recorded experts | A property that it read moved a real counter |
| A wrapper that calls the model through a function outside its class (K12) | Some ways of seeding changed the trainer's generators |
| A temperature in training, in a hook that also names `random` | One version deleted another thread's data |
| A hook that assigns into an object with slots | It refused sound code that keeps a slice of a weight |

A design review then compared it with a direct check of logprobs, on SmolLM2-135M and 2,048 sampled tokens, once each:

| Trainer | Mean absolute gap of logprobs | The trial |
|---|---|---|
| Sound | 0.031 | passed |
| GELU for SiLU | 1.05 | refused |
| Logits × 0.7, in code that raises in the trial | 0.43 | **passed** |
| Logits × 0.8 after 128 tokens | 0.18 | **passed** |
| Logits × 0.95 | 0.065 | refused |
| Sound, with FP8 weights on one side | 0.108 | |

So the check of logprobs sees more kinds of change, but it can't tell a small change from quantisation, and a trainer that only publishes never makes it.

## The options

| Option | Verdict |
|---|---|
| Mend the trial again | No trial is complete, and each mend ran more of the trainer's code. |
| Rely on the check of logprobs alone | The row for 0.95 would become a wrong answer by default. |
| Refuse all own code unless the caller vouches for it | **Chosen.** It can't disturb training, and what the code computes no longer matters. A sound wrapper costs its owner one line. |
| Have the caller name each function that it vouches for | Code that is added later would be noticed, but lambdas have no useful names, and a rename would stop a run. Not built. |

## What counts as own code

A function is the trainer's if its globals are not those of a known library (`origins.py`). A hub's remote code is a library, and so
is any package that a model's file imports, since the engine imports the same.

- **Methods and patches** (`forward_code.py`). The search follows names from each layer's `forward` through the libraries' bytecode. Counting every
  method of a subclass would refuse one that only overrides `generate`. The first version followed every name everywhere, and refused a subclass with a method
  `values`, because transformers calls that on a dictionary. A name that no library's class has now counts only as `self.NAME`.
- **Replaced layers** (`replaced_layers.py`) are found by comparing classes with a blank model on the meta device.
- **Hooks** (`hook_effects.py`, `bytecode.py`). The earlier test was a list of suspect instructions, which was enough to choose what to try. As a
  verdict it fails in both directions: it takes `lambda *call: seen.append(call[-1])` for a change, and misses `torch.nn.init.zeros_(output)`. It is now a taint analysis,
  in which anything that can't be followed counts as a change. It reads bytecode, because a hook's source may be missing or newer than the running code.
  Each of its 98 cases is also run on a real layer, to check the expected verdict. The first version got six of them wrong, all by missing a change, such as
  `relu(output, True)` and `getattr(output, "mul_")(2)`.

The rule guards against mistakes, and is no sandbox. For example, the analysis doesn't see that one hook writes to a tensor that another hook has kept.

`dry_run.py` and `draws.py` stay, because they run only transformers' own code on a blank model, to judge edits of a configuration. If the trainer has patched the
model's file, the blank is built from a second import of it.

## What an independent test found in the first version

| Fault | Rule that replaced the gap |
|---|---|
| A `ModuleList` that repeats or skips layers was accepted, because a loop or an index names no method. | The methods that Python calls without a name are entries of the search, where a library's class has them. |
| Patches of a cache's or a tensor's methods were accepted. | These values pass between layers, so their methods are searched by name too. Names that debuggers add to tensors don't count. |
| Edited source that was executed in a library's module was taken for the library's. | A function of transformers, PEFT or `torch.nn` must come from its module's file. |
| So was another model's function or class in the place of one. | A name that a module's source defines or imports must still lead to that definition, or to a library's fused form. |
| The blank model was built under the trainer's entries in `ACT2FN`, and with the trainer's rotary function. | The tables are imported a second time too. |
| Edits of `inv_freq` were missed, because the copy in `original_inv_freq` was read. | The copy is read only where the next short prompt restores it. Other unsaved buffers are compared with what transformers fills in (`constants.py`). |
| `is_causal` was missed, because the blank runs eager attention, which goes by the mask. | What kernels read from the layer counts under those kernels. |
| `loss /= n` was refused, because the result of any function outside a short list counted as a view. | The schemas of torch's operators say which results are views (`operators.py`). They promise nothing for composed operators, such as `dropout`, so those keep a list. |

## Measurements

Of transformers' causal and image-to-text architectures, 234 can be built from their default settings, and all 234 are accepted. At their full
sizes on the meta device, on busy cores, the check takes a median of 0.02 s at each publish, and took 0.44 s at worst (one run each). The trial's look at a plain model took 0.03 to 0.04 s.
With a hook it took 0.15 s, up to 2 s when repeated, and up to 58 s for a large mixture of experts. With the caller's word nothing is checked.
Liger and DeepSpeed are tested only through a stand-in or not at all, and nothing has run on a GPU.

## The head's precision

The callback also guessed whether a trainer computes its head in FP32, by calling the head and by watching torch's calls during the first step. A kernel that widens
its inputs and one that rounds the weight look the same from outside ([W39](bugs/w39-a-compiled-loss.md)), so that guess is gone too. The head stays in FP32 under TRL's
`cast_lm_head_to_fp32`, if `dtype=` says so, or if [the first step's operators show it](head-precision.md). An FP32 head with code of its own needs `dtype=` either way. Keeping every FP32 head was the other option, but
under mixed precision nearly all of them are masters that autocast rounds, and the engine would have to run in FP32 with twice the memory.

## What a second independent test found

Nine more changes of the logits were published without the caller's word, and cd62d906 had missed them too. They are refused now.

| The change | Why it was missed |
|---|---|
| `partial(forward, is_causal=False)`, as a layer's `forward` or in the table of attention functions | A `partial` was taken for the library function inside it, whatever arguments it fixed. |
| A model file's own table of attention functions, or a patch of the table's lookup | Only transformers' global table was read. |
| A patch of the output's class | Classes that a layer only builds were not searched. |
| A mock with a `side_effect`, and `torch.rsqrt = torch.sqrt` | Both consist of a known library's code alone. |
| A parameter with its own `__torch_function__` | Only layers were searched. An active `TorchFunctionMode` is searched now too. |
| A hook that writes in place to a tensor that another hook has recorded | Each hook was judged alone. They now share what they record. |

Each search finds more such ways, since Python lets a program replace anything. So this check catches the usual ones, and the logprob check is what measures the result.

## Which code needs the declaration

| Needs your word | Accepted without it |
|---|---|
| A subclass's `forward`, or another method of yours that the forward pass calls, such as the `__iter__` of a list of layers | A subclass that only changes how the model is built, saved or sampled from |
| A wrapper that calls the model with code of yours | DDP, FSDP, `torch.compile`, activation checkpointing, PEFT, and a container that only holds the model |
| A replaced `forward`, layer or activation, a patched class or function of transformers or torch, an entry that you changed in their tables, such as `ACT2FN`, or an attention function that you registered | What transformers, accelerate, TRL, verl, DeepSpeed, Liger, Unsloth, FlashAttention and the usual quantizers install |
| An architecture that you wrote yourself on transformers' classes | A hub model's remote code, with the packages that it imports |
| A forward hook that returns a new value, writes to its arguments or to the layer's weights, or hands them to code that can't be read | A hook that only records, logs, checks or calls `requires_grad_`, every backward hook, and a `loss_function` that doesn't write to its arguments |
