# Ordinary ways to change the logits passed the trial

**Found by** an independent test of the clients.

**How it showed.** Eleven models were published, and served with logprobs off by 0.5 to 2.3. Among them were code that uses `self.device` or `lm_head.weight`, a patch under `functools.wraps` or under `Trainer`'s BF16, hooks on a PEFT model or an inner layer, and `nn.GELU` in every MLP.

**Cause.** The trial looked for the trainer's code in a few places, and called it around stand-ins that had few of a model's attributes. It took an exception for "unchanged", and never tried a model twice.

**Fix.** One rule: a twin of the model, with all of the trainer's code, must give the logits of the model that engines build, when both have the same made-up weights.

| File | Its part |
|---|---|
| own_code | Code is the trainer's by its globals, in any layer, hook or class. A model with none, and no replaced layer, gets no trial. |
| twins | It copies the layers and what that code reaches, closures and globals too. Libraries' sharding, compiling and autocast are left out. A part that raises is replaced by the plain one and logged, so it hides no other. A trial is repeated if any value that was copied has changed. |
| made_up | Weights are views of 127 repeated numbers, so a product costs little at any width. The trial is in FP32 on a CPU, with copies of outside tensors, and no collectives. |
| reference | If transformers itself was patched, the model's file is read again. |

| Other designs | Why not |
|---|---|
| More attributes on the stand-ins | Tried. It mended three of the eleven, and can't see inner layers. |
| A pass with the real weights | It enters FSDP's collectives and changes its state, and BF16's noise hides small changes. |
| A narrow model | A steering vector has the real width. |
| Comparing the operations | A fused layer has other ones, and computes the same. |
| Refusing what raises | That refuses every sound kernel for a GPU. |

Two wrong guesses: with 509 numbers, DeepSeek-V3's first trial took 50 s. And states from the weights' own sequence gave one token a logit so large that all other chances vanished.

**Still open.** Code that can't run on a CPU, or acts only on texts that the trial doesn't have, such as long ones. Code inside a LoRA layer, as the twin has no adapter. A wrapper's changes to the model's inputs are not judged.

**Tests.** The trial has since been [replaced by one rule](../own-code.md), and its cases are in `tests/engines/test_own_code.py`.

**Cost.** On one busy core, three runs, for a Llama of 70B's shape on the meta device. With no code of the trainer's, each publish looks for 26 to 43 ms. With a hook, the first takes 1.6 to 2.0 s and 55 MB, and later ones 0.13 to 0.16 s. A repeated trial takes 1.1 to 1.3 s, so code that counts its calls costs that at every publish. Large mixtures of experts took 5 to 16 s, and Kimi Linear's 58, with twice as many tokens as now. The old check was not measured. Nothing has run on a GPU, or with Liger itself.
