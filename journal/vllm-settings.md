# Which of vLLM's settings a worker accepts

**The problem.** The worker refused a list of harmful settings, and accepted all others. A review of vLLM's source found two that gave wrong answers under the right tag:

- `--enable-eplb` moves experts, but the loader fills their first places. After one move by vLLM's own policy, 63 of 64 slots differed.
- `VLLM_USE_DEEP_GEMM_E8M0`, which is on by default, quantises blocks of FP8 again on Hopper and Blackwell. It changed 95% of the weights, by 2.6% of their norm.

## Settings

| Option | Verdict |
|---|---|
| Add those two to the harmful list | It would lag behind each release. Going through all settings then found more, such as `VLLM_MOE_ROUTING_SIMULATION_STRATEGY`, which replaces the router. |
| Judge the finished `VllmConfig` | vLLM fills in many fields for each device and model, so a change from the default says nothing about the operator. |
| **Compare the parsed command line and the variables with their defaults, and accept a list** | Chosen. It sees `--config` files too, and each rank reports its own variables. |

These settings of 0.32 are left out of the list, and need `trusted_settings`. All were judged by reading.

| Why | Settings |
|---|---|
| They keep weights elsewhere, or keep a copy | `--offload-group-size` and its kin, `--dcp-q-replicate`, `--engram-config`, Inductor's `freezing`, `--enable-fault-tolerance`, the load formats that share or pre-shard weights, `VLLM_WEIGHT_OFFLOADING_DISABLE_UVA` |
| They may round or convert weights | `--lora-dtype`, `--quantization-config`, the Humming, emulating and mega-MoE kernels, `VLLM_MARLIN_INPUT_DTYPE`, AITER's fused shared experts |
| They change the model | `--model-class-overrides`, `--mm-encoder-only`, `--video-pruning-rate`, `use_non_causal`, `--diffusion-config`, `--enable-moe-shared-loras` |
| They run other code in the place of what we rely on | `--worker-cls`, `--scheduler-cls`, `--ec-manager-config`, `inductor_passes`, gRPC and the Rust front end |

Only variables that vLLM declares count. Kubernetes sets `VLLM_SERVICE_HOST` and the like for a service named `vllm`, so a rule by prefix would refuse ordinary pods.

## Quantising again

| Option | Verdict |
|---|---|
| Require `VLLM_USE_DEEP_GEMM_E8M0=0` | It would refuse servers on other GPUs, where the variable does nothing, and versions whose scales are powers of two. It also misses a second case: vLLM rounds joined matrices to their greatest scale. |
| Trust `scale_fmt` in `config.json` | It is a claim. One block with another scale would pass. |
| **Watch each cast to a float of 8 bits during a load, and compare its input with its result** | Chosen. It is one rule for both cases, and it accepts whatever the rounding leaves unchanged. |

Only the first load of a layout is watched, unless that load made such a cast. On those servers every load pays for the comparison, and runs the quantiser uncompiled. That cost has not been measured on a GPU.
Quantisers written in Triton are not seen, so the settings that choose them are not on the list.

## Draft models

A load reaches only the policy. But the draft took the server's load format, so on the worker's own server it had random weights, and the self-check's fresh server offered it the policy's tensors.
It now reads its own folder under both formats. vLLM's rejection sampling keeps the samples the policy's, whatever the draft is.

## Why each refused setting is refused

| Argument | Why |
|---|---|
| Sampling defaults from `--generation-config auto` or `--override-generation-config`, and `--logits-processors` | Samples would not follow their logprobs. They are allowed with `--logprobs-mode processed_logprobs`, whose logprobs come after every option. |
| `--watermark-config`, or the `synthetic` way to accept drafts | Samples would not follow their logprobs. |
| A `--logprobs-mode` of logits | Replies would have no logprobs. |
| `--generation-config` with a folder | The end tokens would not be the version's. |
| A `--max-model-len` beyond the length at which dynamic rotary scaling sets in, which is its default | The trainer's rotary frequencies depend on a rollout's final length. |
| `--hf-config-path`, `--hf-overrides` or `--default-mm-loras` | The model would not be the version's. |
| Several API servers, or data parallelism that is balanced outside the server | Only one of them would know of a load. |
| `--enable-eplb` or `--enable-elastic-ep` | vLLM would move experts, and a load would put them back in their first places. |
| `--quantization` or `--quantization-config`, where vLLM would quantize weights itself | It would round them. |
| `VLLM_ROCM_USE_AITER` with latent attention, unless `VLLM_ROCM_USE_AITER_FP8BMM` and `VLLM_ROCM_USE_AITER_FP4BMM` are 0, as the worker sets them | It would round two projections. |
| A KV connector, KV offloading or an encoder's connector | Those caches may outlive a load. |
| Speculative decoding on a CPU | One request with `top_k` would kill the server. |
