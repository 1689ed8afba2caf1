# Making FP8 as a version is published

## The problem

Large models are trained in BF16 and served in block-scaled FP8. A trainer had to quantise a second copy of its model, name the scales and write
`quantization_config` itself. A trial as a new user gave that as a reason not to adopt weightrelay.

## Two passes

A scale depends on 128 rows. Those rows may lie in several chunks and on several ranks, and the scales are FP32 tensors, which the layout puts far from their weights.
So a first pass finds every block's greatest magnitude. After it, any run of weights can be quantised by itself.
