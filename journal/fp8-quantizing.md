# Making FP8 as a version is published

## The problem

Large models are trained in BF16 and served in block-scaled FP8. A trainer had to quantise a second copy of its model, name the scales and write
`quantization_config` itself. A trial as a new user gave that as a reason not to adopt weightrelay.

## Two passes

A scale depends on 128 rows. Those rows may lie in several chunks and on several ranks, and the scales are FP32 tensors, which the layout puts far from their weights.
So a first pass finds every block's greatest magnitude. After it, any run of weights can be quantised by itself.

| Option | Verdict |
|---|---|
| A quantised copy, made with torch or numpy | It takes half the model's memory again. On one busy core, vLLM's quantiser without compilation and numpy both do 0.08 to 0.09 billion weights a second, which is a twentieth of the publisher's speed. |
| One pass, with the scales coded last | It was not built. It would save the first pass, a fifth of the time. But ranks would wait for each other's maxima in the middle of coding, and a NaN would be found after pieces had left. |
| Refuse shards that cut through blocks | FSDP cuts 4,096 rows among 64 ranks into 64 each, so this would refuse the usual case. |
| Two passes, and ranks send rank 0 the maxima of the blocks that they share | This was chosen. It costs one more exchange, and only if blocks are shared. A maximum is exact, so sharding can't change a bit. |
| Keep the last version's scales | An earlier trial on a small Llama saved at most 6% of a delta, and the hash would depend on history. From BF16, at most 0.07% of the scales changed in a step. |

The arithmetic is vLLM's and not transformers'. That one divides 448 by the maximum, which overflows for tiny blocks, and it skips matrices with short blocks.

## Speed

For each weight, BF16 moves 6 bytes through memory and hashes 2. FP8 hashes 1, and also moves 6 (2 in each pass, and 2 for the base) while the threads' new FP8 stays in the cache, or else 9.
These are billions of weights a second on one core of a busy machine, as the median (range) of 5, from `benchmarks.codec.fp8` at a rate of 1e-5:

| | AVX-512 | AVX2 | SSE4.1 |
|---|---|---|---|
| Finding the scales | 6.2 (4.2-6.9) | 6.6 (5.9-7.4) | 5.4 (4.5-6.3) |
| Rounding | 4.4 (3.7-4.8) | 2.5 (2.3-2.7) | 1.6 (1.2-1.7) |
| Coding and hashing the FP8 | 3.2 (2.6-3.9) | 2.2 (2.0-2.4) | 0.9 (0.6-1.1) |
| All three | 1.4 (1.0-1.5) | 0.9 (0.8-1.0) | 0.5 (0.4-0.5) |
| Publishing the BF16 instead | 1.6 (1.3-1.7) | 1.0 (0.9-1.0) | 0.5 (0.3-0.5) |

The first pass does 30 from the cache, and the same from memory on every instruction set. So it is at the limit of what that core could read, and rounding with AVX-512 is at 70% of that.

Against real stores, on 4 cores of the same machine and with 772 MB, `submit` blocked for 0.26 s (0.25-0.28) with FP8, and 0.31 s (0.24-0.32) with BF16 (`benchmarks.quantizing`).
On 8 cores and with 1.2 GB, FP8 lost: 0.29 s (0.28-0.31) against 0.23 s (0.21-0.24), and in another run 0.27 s (0.25-0.31) against 0.17 s (0.14-0.25).
That fits 9 bytes against 6 at 20 GB/s of shared memory bandwidth, but we have not shown that this is the cause, or tried an idle machine. Keeping the threads' buffers between versions
gained nothing (0.29 s), and jobs of 2 MiB were slower (0.39 s). The next thing to try is rounding inside the publisher's pass, which would need no buffer.

| Change | What it gained by itself |
|---|---|
| Clamping the rounded byte, and not the float | The clamp had kept gcc from using vectors, except with AVX-512. A million weights took 1,919 µs with AVX2, and now take 273. |
| Two BF16 in each lane, to spare the shuffles | It gained 2% with AVX-512 and 5% with AVX2, so it was dropped. |
| Coding 1 MiB at a time, so that the FP8 stays in the cache | This was a wrong guess: 71 ms against 55 with 16 MiB. |
| Quantising on the device | By count, 1 byte for each weight crosses the bus, and not 4. It has not been timed, for lack of a GPU. A full device leaves the work to the host. |

Two cases are slower than BF16. FP32 masters in host memory are rounded by numpy in both passes: 0.29 billion weights a second against 0.65.
And 70,272 tiny experts took 0.85 s a version against 0.24 s, with twice as many tensors.

## What engines taught us

- **Which matrices.** A list of names to leave out fails on the first router or projector that it doesn't know. A list of known projections fails by leaving a matrix in BF16, which only costs bytes.
- **Short blocks in joined matrices.** vLLM and SGLang refuse a `q_proj`, `k_proj` or `gate_proj` whose rows are not a multiple of 128. Such a group stays in BF16.
- **Short blocks of columns.** We first quantised these. vLLM loaded them, but SGLang's checksums, which our worker needs, infer the block's size from the columns and failed.
  vLLM's source also demands whole groups where it quantises activations. They are now made only if a pattern asks.
- **transformers gave wrong weights without a word.** It divides a matrix equally among its scales, so 192 columns became two blocks of 96. Our engine now repeats the scales for blocks that do divide the matrix.
- **SGLang's Llama renames `weight_scale_inv` to `weight_scale`, and then drops it**, even at a start on vLLM's own quantisation. The worker refused the version for its NaN logits. The test uses Qwen2.
- **Logprobs are a weak check in BF16.** vLLM's were 0.012 from those of the FP8 weights, and only 0.057 from the trainer's. So the tests' kernel records the hash of every matrix that it multiplies by.

## Under faults

`python -m tests.faults --quantize` struck 9 faults: a rank killed and frozen, a trainer killed in mid-publish, two stores down, a worker killed, rot in memory and on the wire, a rollback and a burst.
Two runs checked 5,828 rollouts against numpy's FP8, and found no violation. The simulation has a tier `fp8`.

## What an independent try found

Small models of 33 architectures went to a running cluster. Five were refused, for stacked experts or GPT-2's names. The bits and scales of the other 28 equalled those of a separate quantiser in torch.
So did those of FP16, FP32 and FP64 weights, subnormals, odd views, merged LoRA, the callback, and three ranks with random cuts. Under FSDP2, three models had the hash of one process.
The kernels agreed with each other on 6,000 codings and 119,000 damaged ones, and with a search of E4M3's values on 10 million near ties, also under ASan and UBSan.

Every fault was in `config.json`. We had vLLM and SGLang build each model from it, with all layers quantised and with one left alone, and looked for scales that a load left unfilled.
An engine that doesn't find a layer in the list makes it FP8, and rounds the BF16 weights into it without a scale or a word.

| Fault | Now |
|---|---|
| Granite stacks its experts as `input_linear` and `output_linear`, which were listed under those names. A stock vLLM served them rounded, and our loader refused the version. | They are refused like other stacks, and listed as `experts` if a pattern keeps them. |
| vLLM looks up MiniMax-M2's unquantised experts under `mlp`. | Both names are listed. |
| SGLang made FP8 of the attention in the image towers of Qwen2.5-VL and Gemma 3, which no text prompt would show. It looks up a joined matrix by its parts, and calls the output `proj`. | Those names are listed too. |
| Turning `quantize` off with `keep_files` kept the `quantization_config`. | It goes when the scales do. |

With plain torch for the kernels, vLLM's logprobs after our load were those of the dequantised weights for 7 dense models, and within 0.004 of them for 7 mixtures of experts.
DeepSeek-V3 and the multimodal models were only built and loaded there. vLLM's Mistral 3 and SGLang's Phi-3 can't take this layout's scales at all.

## Size and speed on real steps

These are GRPO steps of SmolLM2-135M, with all 106 million weights of its projections quantised. They were measured by `python -m benchmarks.codec.fp8` on one core of a busy AMD EPYC with AVX-512.

| Learning rate | FP8 weights changed | FP8 delta | XOR + zstd of it | BF16 delta | Encoding and decoding, GB/s | The same for XOR + zstd |
|---|---|---|---|---|---|---|
| 1e-6 | 0.012% | 22 kB | 75 kB | 233 kB | 11.0 and 10.2 | 4.1 and 7.0 |
| 3e-6 | 0.035% | 52 kB | 137 kB | 502 kB | 10.7 and 10.0 | 5.0 and 7.7 |
| 1e-5 | 0.11% | 135 kB | 283 kB | 1,200 kB | 6.7 and 7.2 | 3.2 and 5.1 |

A core quantises, codes and hashes 1.4 billion weights a second, against 1.3 to 1.8 billion if they stay BF16.
On 8 cores of that machine, `submit` of 1.2 GB without a snapshot blocks for 0.27 to 0.29 s with FP8, and for 0.17 to 0.23 s with BF16 (`python -m benchmarks.quantizing --layers 3`).
FP32 masters in host memory take twice as long as without `quantize`, because they are rounded twice.

On that model, the rounding error is 2.66% of the weights' norm, against 2.65% for `fp8_block` and 3.74% for `fp8_block` after a second rounding. Deltas are 1 to 2% smaller.

## What the tests cover

Nothing here has run on a GPU. A matrix on a device is quantised there by torch, and that code has run only on a CPU.
The bits of `fp8_block` equal those of vLLM's quantiser, and those of `fp8_block_ue8m0` come unchanged through both engines' requantising functions.
These engines have served two versions in turn, behind a worker, on a CPU and with one rank:

| Engine | Model | What was checked |
|---|---|---|
| transformers, which dequantises | A small Qwen3-MoE | Its logprobs are those of the dequantised weights. |
| vLLM and SGLang | A small Llama, and a small Qwen2 | Each builds its FP8 layers from our `config.json`, and multiplies by exactly the published weights and scales. |

The FP8 kernels of vLLM and SGLang need a GPU or Intel's AMX, so the tests multiply in plain torch in their place. Those kernels, the repacking of weights for them,
and LoRA beside FP8 under those two engines are untested. FP8 experts and image towers have been tried under them, but no test repeats that.

An engine that has an unlisted name for an unquantised layer takes it for FP8, and a worker refuses that version.
