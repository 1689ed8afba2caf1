# A rank's load against vLLM's own reload

## The problem

Each load mapped the worker's buffer anew, and took its page faults inside the pause. On one core a read through a new mapping ran at 4.0 GB/s,
and through a kept one at 11.9.

## Keeping the mapping

safetensors maps a file privately and writably. Keeping that mapping would be wrong: a page that a loader had changed in place would hide every later version.

| Option | Verdict |
|---|---|
| Private, and drop its pages before each load | Not built. It moves the faults before the pause, and so delays each version instead. |
| Private, and read `/proc/self/smaps` after each load to find writes | Not built. That walks 35 million entries at 140 GB, under a lock that the engine's allocations need. |
| **Shared and read-only, once a watched load has shown that the loader writes nothing** | Chosen. A loader that writes keeps getting a new private mapping. A write that the watch can't see kills the rank, and so gives no wrong bit. |

The worker has the ranks map a new buffer, fill its page tables and make its tensors while they still generate. A thread unmaps it once it is deleted.
The check of the server's settings moved from each load to its start.

## Figures

`python -m benchmarks.vllm_loads`, on one core of a busy EPYC VM, in milliseconds. The three ways took turns in a random order, 30 times for the
first model and 10 for the others, and each load's logprobs were checked. vLLM's reload got tensors that were already in its process.

| Model | Our load | The same through a new mapping | vLLM's reload |
|---|---|---|---|
| 290 MB in 273 tensors | 340 (285 to 441) | 406 (331 to 569) | 321 (279 to 418) |
| 517 MB in 1,611, with experts | 846 (653 to 957) | 914 (680 to 1,087) | 841 (612 to 1,013) |
| 1,120 MB in 57 | 2,207 (2,002 to 2,358) | 2,244 (2,150 to 2,451) | 2,223 (2,013 to 2,506) |

By itself the kept mapping gains 16%, 7% and 2%. The last is within the noise, and we had expected more. We are level with vLLM on two models, and
6% behind on the smallest. An earlier run of that one gave 391, 478 and 372. Mapping before the pause matters only at a buffer's first use, and we
did not time it apart.

With experts vLLM's reload first seemed twice as fast, at 543 against 1,014. On a CPU it doesn't pack the experts again, which is
[one of its wrong results](vllm.md). The table has it pack them.

## The roofline, and what is left

One copy of 290 MB at 11.9 GB/s is 24 ms, so both are about 14 times above that. Under a profiler a load of 398 ms was 131 in oneDNN's packing, 77 in
copies, and most of the rest in vLLM's Python, which tries each loader on a tensor without memory and then runs it. Our own checks were 2 to 3%.
With experts, touching the folder for each tensor was 1%, so that now happens ten times a second at most.

A recorded plan of each layer's arguments could skip much of that Python. We didn't build it. It would also skip whatever else a model's loader does,
and the self-check, which sees only a server's first two loads, would not cover it. None of this has run on a GPU, where nothing is packed by oneDNN.
