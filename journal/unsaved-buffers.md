# Unsaved buffers are compared with a fresh model's

## The problem

No checkpoint holds a non-persistent buffer, so an engine makes its own. The publisher compared only small floating-point buffers that `_init_weights` fills,
and only to within 1%. Other edits went unseen.

## The rule

Every unsaved buffer of the architecture must hold what a fresh model does. Integers must be equal. Floating-point values must be within 1e-5, or be exactly what a
cast to 16 bits makes of such values. With an accelerator, tables get an absolute allowance that grows with their length, because another device's sines differ more at far positions. That allowance has not been tried on a GPU.
A buffer that its layer replaces by itself is a cache, and is left out once its size has changed.

| Source of fresh values | Verdict |
|---|---|
| `_init_weights` on the blank model's layer | It is cheap, so it comes first. It leaves out Falcon-H1's `mup_vector`. |
| The constructor, with tensors of the parameters' shapes on the meta device | It is used if the first source has no value or another one. |
| accelerate's `init_empty_weights` | It patches `torch.nn.Module` for every thread, and the trainer's thread runs meanwhile. |

## What failed

The first version refused GPT-J and CodeGen from `from_config(dtype=torch.bfloat16)`, whose constructors compute their sines in the default dtype. So the constructor is also tried
under both 16-bit defaults. After that, all 59 of transformers' causal and image-to-text models that could be built small and have such buffers were accepted in FP32, BF16 and FP16.
The rotary frequencies of 154 models, and of five kinds of scaling, were the same under a BF16 default.
