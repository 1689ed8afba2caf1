# Tensors on a GPU: what is suspected, and what would settle it

**Nothing has run on CUDA.** We had a whole cluster and these checks ready for an H200, and asked for one several times in an hour. None could be had.
So every row below comes from reading the code, or from a stand-in on a CPU.

`python -m pytest tests/cuda` is for the first machine that has a GPU. It publishes from CUDA tensors to a real cluster, loads the worker's tensors back, and compares every bit.
Seven of its 14 cases ran with a CPU in the device's place. The others have never run, so a failure may be the test's own.

| Suspicion | Where it stands | What settles it |
|---|---|---|
| A copy to the host with `non_blocking` is read before its bytes have come. Such a version would hash and verify. | The publisher waits for every device on which the process has held memory. A fake of four devices shows that. | `test_a_copy_to_the_host_that_is_still_queued_is_waited_for`, and the test of side streams |
| Copies don't scale with threads: each is of 1 MiB, into new pageable memory, on the default stream. | Open. See below. | Timing |
| Merged LoRA obeys the trainer's TF32 setting. | The sum is made on the CPU in FP64. | `test_merged_lora_has_the_bits_that_it_has_on_a_cpu_even_under_tf32` |
| A cast needs memory on the GPU, so FP32 masters on a full one are refused. | A stand-in that is always full was refused. Now such a chunk crosses uncast, and is cast on the host. A view with gaps still needs room for one chunk, and is refused without it. | `test_masters_are_cast_though_the_gpu_is_full` |
| `cudaHostRegister` on a private mapping pins copies of its pages, so the GPU keeps getting an old version. | The package registers nothing. A pin's `torch_tensors` are mapped for that pin alone, so a copy would be of the right version. | Register a mapping, rewrite its file, and copy again. Do that before building on registration. |
| FP8 that is quantised on the device has other bits than on the host. | That code has run only on a CPU. | `test_fp8_has_the_bits_that_it_has_on_a_cpu` |
| Coding threads never set their device, and so make a context on device 0. | Open. | Two GPUs |

## Faster copies, which we did not build

There are four candidates: one copy for each run of a tensor's chunks, copying straight into the coding thread's buffer, pinning that buffer, and a stream for each thread.
A CPU can't rank them. The first takes up to 16 MiB of the GPU's memory for each thread, where 1 is taken now, and the last two are code that only CUDA can run. So none is in the package.
They would be judged by how long `submit` blocks, beside the same weights in the host's memory.

## What an independent try found

It found no fault, on a CPU. `torch_tensors` gave the right bits in 20 dtypes, scalars and empty tensors included. A write reached no other pin, and 2,000 pins leaked no mapping of a buffer and no descriptor.
Tensors could be read and written after their pin had ended, or had been revoked for a smaller model. 6,000 small tensors of mixed dtypes and strides were cast to the bits that torch gives.

Later we asked for an H200 twice more, with `tests/cuda` and a timing of a patch's exchange and checksum at 17.5 GB ready. Again none could be had.
