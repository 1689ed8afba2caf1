# Taking weights as trainers have them

A trainer has a wrapped, sharded FP32 module on a device, and an engine wants a BF16 checkpoint.
Making one from the other with `state_dict()`, `full_tensor()` and `.bfloat16().cpu()` takes a second
model's memory. So the publisher does it a chunk at a time, where it copies into its base anyway.

Figures are from throwaway scripts, on a shared 32-core Xeon Sapphire Rapids VM at a load of 50 or
more: trust only the ratios. Nothing here has run on a GPU.

## Who rounds

| FP32 to BF16, 1 MiB out at a time | GB/s out, 1 thread | 2 threads | |
|---|---|---|---|
| torch's `copy_` | 2.1 | 3.0 | each coding thread starts an OpenMP team: 4 of them on 4 cores made 12 more threads |
| the same in slices too small for OpenMP | 1.1 | 2.0 | 16 handovers of the GIL a chunk |
| **ml_dtypes** | 1.25 | 2.1 | serves numpy arrays too |

Torch is quickest, but 32 coding threads would start a thousand more, and `set_num_threads` would
slow the trainer as well. Over all 2^32 FP32 values, ml_dtypes differs from torch only on NaNs.

**A wrong guess:** that "as torch rounds" names one result. Torch makes a NaN `0xFFFF` if the tensor
is contiguous and `0x7FC0` if it isn't, so a hash would depend on strides. It also rounds FP64 twice,
by way of FP32, which we copy. On a device torch does cast, since half as much then crosses the bus.

Buffers are not cast, unlike with `module.to`. They are small, and those in FP32 are so for a reason,
like a router's bias. A state dict doesn't say which they are, hence the patterns.

Strided tensors were read through `.flat`, at 0.12 GB/s for a transposed matrix. A chunk is now cut
into a few boxes: 0.28 GB/s, and the same boxes are what is asked of a device.

## Ties

| | |
|---|---|
| Send both names | doubles the largest tensor of a small model, and vLLM ignores the second |
| Send one, and a list of aliases | a new part of the format, for what `config.json` already says |
| **Send the one that `save_pretrained` keeps** | the version is the checkpoint, with the same hash |

Ties are found by storage and not by address: every empty shard has the address 0, and ranks would
disagree. An engine that doesn't tie them lacks a tensor, which is an error and not an old `lm_head`.

## Names, and LoRA

We assumed that a model's `state_dict` has its checkpoint's names. Since transformers 5 it needn't:
experts are fused in memory. Its own way back copies them all, so we run that on meta tensors, and take
the views it took. Under FSDP2 an expert then lies whole on one rank, and nothing is gathered.

For LoRA, sending only the adapter is smallest, but makes a version mean something only beside a base
that no hash covers. `merge_adapter` and `unmerge_adapter` round the frozen weights each time. So
each chunk is merged as it is read.

## The share that changed

A delta's size can't tell "nearly everything": if every weight moves by one step, it is small. The
usual coding stores no count, and a second pass would cost every publish. So 480 elements of one chunk
in each span are compared. "Nothing" is by the hash, and exact.

## The callback and verl

A failed `submit` is known only later, so the callback raises it at a later step. Skipping a step
when busy is an option and not the default, because "3 versions behind" then means more than 3 steps.

verl's rollout side must know which version is its update. The step won't do, as it comes again after
a restart, so each update has a random label, and readers now see labels. verl's wheel has a top-level
`tests` package that hid ours, and it accepts an older transformers, so its test has its own folder.
