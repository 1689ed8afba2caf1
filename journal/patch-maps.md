# How a rank takes a patch

The code is `integrations/patching/`. [vLLM](vllm-patches.md) and [SGLang](sglang-patches.md) call it. **Nothing has run on a GPU.**

## The problem

A step changes 1 to 3% of the weights, and every engine reloads all of them: an estimated 4 to 35 s at 140 GB, in which the server idles.
To write only the changes, a rank must know where each element of the checkpoint lies in its memory, after its loader has fused, sharded, transposed and tiled it.

| Option | What is known of it | Verdict |
|---|---|---|
| A map written for each family of models, as in Miles | About 4,000 lines for three families. | It covers too few models. |
| Whole tensors masked with NaN, through the loader, as in vLLM | In the spike, 681 ms at 1% and 1,095 ms at 3% for 1.47 GB, against 380 ms for a full load. There is no undo. | It is slower than today. |
| Intercepting the loader's copies, as in NeMo-RL | It misses repacking. | It can be silently wrong. |
| A list of contiguous runs | Packed weights needed 368 million runs for 1.47 GB. | It is too large. |
| Probes of every element | Each probe is a snapshot of the model. | It needs several copies of the model. |
| **Sparse probes, fitted to a table of rows and a table of columns** | The spike's tables took at most 350 KB, and equalled those from probing every element. | Chosen. |

The spike had kernels in C and took only cells of two bytes. In vLLM on five threads, at 1.47 GB with packing off, its pause was 88 ms at 1% and 101 ms at 3%, against 380 ms for a full load and 91 ms for a bare copy.
It staged in 16 and 41 ms, and learned in 6 to 23 s. It once gave wrong logprobs with every checksum right, because a tied head computed from a copy that oneDNN had hidden.

## The design

**Learning** loads markers, then one probe for each digit of the anchors' numbers, then noise, and then the real weights. That is five loads for BF16, or six above 268 million anchor cells. FP8 has only six bits to a digit, and needs up to nine.

- A probe is a lazy mapping, so one tensor exists at a time. Between loads the rank keeps 8 to 10 bytes on the host for each anchor cell. The anchors are 0.3% of a matrix of 8,192 by 28,672, and 2.9% of an expert's 768 by 2,048.
- Each width has its own marker, so the probes find cells of 1, 2 and 4 bytes whatever dtype the engine calls the storage.
- The proof compares every linked cell under noise and under the weights. It then blanks those cells in place, and requires equal checksums of what is left. A storage that fails is *derived*. A tensor that the ranks together don't cover is *unplaced*.
- A `Patcher` refuses to exist while a derived storage is not reloaded by the engine, and refuses a change to an unplaced tensor that the engine has not vouched for.
- Integers wider than a byte keep their real values, since a loader may index with them. So weights that the *checkpoint* packs into 32-bit words get full loads.

**Staging** keeps a cell and a value for each change, 6 bytes for BF16, and adds the change to the linear checksum. It reads the patch's records on the host, for every device.

**The checksums follow from a full load and the changes since,** so damage can't become the truth.
The spike also computed them from the new buffer, which showed a missing change before the pause. Now the patch's directory has an entry for every chunk, and each record is sealed, so a lost or damaged record is refused.
A change that the worker's proof has not listed shows only in `compare`, which reads the checkpoint through the map.

**A tensor that the patch leaves out** is written whole through the map, once all ranks have passed the check. It is read back, and its storages' checksums are taken again.
Staging it instead would take three times its size of the reserve.

**The vote** shares its messages with the gathering inside `learn`. Otherwise a rank that failed between two loads would vote while the others still gathered, and they would then wait for it for ever.

## Exactness

Each model took 20 uneven patches of about 3%, and was compared with an engine that started on the result. The models are random, and of a few megabytes.

| Loader | Models | Reloaded | Bits and logprobs |
|---|---|---|---|
| transformers | Qwen2, tied Qwen3, Qwen3-MoE | nothing | equal |
| vLLM, packing off | Qwen2 with biases, tied Qwen3, Qwen3-MoE | nothing | equal |
| the same, outside CI | DeepSeek-V3, gpt-oss | nothing | equal |
| the same, outside CI | Falcon-H1 | the layers with `A` | equal |
| vLLM with AMX's tiles, outside CI | Qwen2 | nothing | equal |
| vLLM on two ranks, outside CI | Qwen3-MoE | nothing | equal |
| vLLM with FP8 in blocks and AMX, once, by a script that is not kept | tied Qwen3, with changed scales | nothing | equal |
| vLLM with oneDNN's packing | Qwen2, and Qwen3 with only its tied head packed | | The trial fails, as it must. |

The other cases of `tests/engines/vllm_patches.py` run as its first lines say. Eight shards, stages and storages that need 64-bit indices have run only in made-up loaders.

## Speed

This section and the next are about the first version, which was all torch. [Native loops](patch-kernels.md) have replaced it.

These are medians of three from `.venv-engines/bin/python -m benchmarks.patches`, for a checkpoint of 1.59 GB on four cores of a busy Xeon VM. Each cell has the seconds at 1% and at 3%.
The experts' shares of the changes follow Zipf's law, and every byte was compared. No run was more than a quarter slower than its median.

| | One thread | Four threads | One thread, as the first of eight ranks |
|---|---|---|---|
| Staging | 0.34, 0.75 | 0.37, 0.70 | 0.22, 0.34 |
| Exchange | 0.23, 0.49 | 0.09, 0.21 | 0.03, 0.06 |
| Check of all memory | 0.47, 0.46 | 0.13, 0.14 | 0.06, 0.05 |
| A bare copy | 0.36 | 0.12 | 0.06 |
| Learning, once | 14.6 | 7.5 | 4.8 |

**Both targets are missed on a CPU.**

- The pause at 3% is 0.35 s on four threads, against a target of 0.15 s and the spike's 0.10 s in C on five. The check reads memory twice, at about 7 GB/s a thread. The exchange takes 21 ns a change, and should be bound by memory's latency.
- Staging takes 32 ns a change, where the spike took about 9 core-nanoseconds. Its roofline is the 12 bytes that it reads and the 6 that it writes, or about 2 ns. It is about 20 passes of torch, of which the prediction of the checksum is 10 to 14 ns.
  More threads don't shorten it, probably because each pass is too short to be worth giving up Python's lock for.

Passes of torch can't come near that roofline. A CPU needs one fused kernel in C for each of staging, the exchange and the check, behind the same `Block`.
On a GPU the host does only the validation, the selection and the upload, and the rest are kernels over a million changes each. That is untimed. The host's part took about 9 ns for each of the *model's* changes on each of eight ranks, which projects to 19 s at 140 GB and 3%.
So the worker should send each rank only its own boxes, or the ranks should take the positions in 32 bits and trust their order.

On an idle 32-core EPYC VM with AVX2 it was slower still. These are three runs of `python -m benchmarks.patches --threads 8 --repeats 1 --seed 5521`, on 1.59 GB, and every byte was right.

| Seconds | 1% changed | 3% changed |
|---|---|---|
| Staging | 0.69, 0.71, 0.71 | 1.12, 0.95, 0.97 |
| Exchange | 0.20, 0.22, 0.23 | 0.59, 0.42, 0.49 |
| Check | 0.11, 0.09, 0.08 | 0.10, 0.10, 0.10 |

A bare copy took 0.09 to 0.11 s, and learning 5.7 to 6.6 s. So the pause at 3% is 0.53 to 0.68 s, where the target is 0.15. The exchange kept only two of the eight threads busy, and staging fewer.

## What failed, and wrong guesses

- **Letting torch use its threads.** On busy cores, `take` and `put_` on four OpenMP threads cost 550 to 1,560 ns for each change, against 18 to 23 ns for `index_select` and `scatter_` on one. Staging runs beside a serving engine, so its cores are always busy.
  So blocks on a CPU have 32,768 changes, which torch runs on the calling thread, and the exchange spreads whole blocks over a pool.
- **Smaller blocks, to stay in the cache.** Blocks of 8,192 and 16,384 changes staged in 44 and 36 ns a change, against 31 ns. Blocks of 131,072 took 28 ns, but would use OpenMP. The exchange took about 21 ns with any.
- **Summing a tile of 1 MiB for each thread at a time,** so that the check reads memory once. On one thread it took 0.21 processor seconds a GB against 0.28. On four busy threads, 0.42 GB took 1.9 to 4.8 s against 0.14 to 0.58 s, because every tile waits for all threads. The scrub shares these sums, so this was taken out again.
- **Narrower arithmetic in the prediction.** Timings of single operations promised 4 ns a change. Together they gave nothing that the noise let us see.
- **Selecting a sharded rank's changes on the host, by searching for each row's bounds,** was kept. It took staging for one of eight ranks from 17 to 20 ns for each of the model's changes to 14 to 16, and it uploads an eighth as much.
- **Predicting the checksum outside the storage's lock** left staging on four threads at 0.74 s, against 0.70 s. **Summing columns in groups of 256 rows** was 1.4 times as fast alone, and no faster in the benchmark. Neither was kept.
- **We expected packed weights to fall back.** With AMX they didn't: vLLM tiles small matrices into ordinary tensors, and the tables fitted the tiles. The test now forces oneDNN.
- **oneDNN's handles count as derived,** since each load gives them another address. That refuses the patcher for the right cause by luck, so only the trial can be relied on.
- **An anchor can miss.** Sixteen anchors reach any eighth of a matrix. A thinner share may get none, and then its storage is derived, which is slow but right.

## What the engines still need

No engine calls `compare`, so a change that the worker's proof had not listed would go unseen.

In transformers:

- On a CPU the model is a view of the worker's buffer, so it must not be patched or probed. It keeps two buffers.
- A model that holds copies needs an `Engine.load` that writes in place or frees the old model first. `from_pretrained` takes a whole dictionary, so it would hold a whole probe on the host. `tests/engines/test_patching_engines.py` shows the calls.
