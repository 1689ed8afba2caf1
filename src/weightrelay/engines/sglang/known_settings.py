"""The settings of SGLang 0.5.23 that are known to be safe, by their descriptions and its source.

A safe setting leaves each weight where a load puts it, unrounded, and makes no copy of it that a
load would miss. It also leaves the model and its samples as they are, apart from the rounding of
activations and caches. `integrations.safe_settings` has the rule for all other settings.

A `*` stands for a family of settings that share a purpose.
"""

from collections.abc import Iterable
from fnmatch import fnmatchcase

from weightrelay.worker.engine import Json

_ARGUMENTS_BY_PURPOSE = {
    "the model, which other checks judge": """
        model_path tokenizer_path tokenizer_mode tokenizer_backend trust_remote_code revision dtype
        context_length model_impl model_config_parser served_model_name weight_version download_dir
        model_checksum model_loader_extra_config weight_loader_* engine_info_bootstrap_port
        language_model_only enable_fp32_lm_head enable_tf32_matmul
    """,
    "devices and processes": """
        device base_gpu_id gpu_id_step random_seed watchdog_timeout soft_watchdog_timeout
        sleep_on_idle numa_node gc_threshold enable_memory_saver enable_weights_cpu_backup
        enable_draft_weights_cpu_backup tokenizer_worker_num detokenizer_worker_num
    """,
    "the HTTP server": """
        host port fastapi_root_path enable_http_worker_reuseport skip_server_warmup warmups
        enable_http2 http2_* ssl_* enable_ssl_refresh api_key admin_api_key file_storage_path
        enable_response_store enable_cache_report stream_interval batch_notify_size
        stream_response_default_include_usage incremental_streaming_output enable_streaming_session
        asr_* grpc_response_timeout_secs grpc_worker_threads
    """,
    "prompts, grammars and replies": """
        chat_template trust_request_chat_template hf_chat_template_name completion_template
        default_chat_template_kwargs reasoning_parser tool_call_parser tool_server sampling_defaults
        strip_thinking_cache enable_strict_thinking skip_tokenizer_init
        grammar_backend constrained_json_* disable_outlines_disk_cache sampling_mask_max_tokens
        enable_dynamic_batch_tokenizer dynamic_batch_tokenizer_* enable_tokenizer_batch_encode
        disable_tokenizer_batch_decode return_input_ids return_output_ids enable_return_*
        return_hidden_states_mode return_aux_hidden_state_layer_ids
    """,
    "logs, metrics and traces": """
        log_* uvicorn_access_log_exclude_prefixes crash_dump_folder show_time_cost *metric* bucket_*
        prompt_tokens_buckets generation_tokens_buckets load_snapshot_publish_interval
        load_publish_endpoint gc_warning_threshold_secs decode_log_interval kv_events_config
        enable_request_time_stats_logging enable_trace trace_modules otlp_* kv_canary*
        enable_layerwise_nvtx_marker debug_tensor_dump_output_folder debug_tensor_dump_layers
        expert_distribution_recorder_* expert_balancedness_report_mode
    """,
    "scheduling": """
        mem_fraction_static max_running_requests max_queued_requests max_total_tokens
        chunked_prefill_size max_prefill_tokens prefill_max_requests prefill_decode_interval*
        enable_dynamic_chunking enable_mixed_chunk schedule_* *priority* retraction_policy
        disable_overlap_schedule num_continuous_decode_steps scheduler_recv_interval
        enable_prefill_delayer prefill_delayer_* min_free_slots_delay load_balance_method
        enable_deterministic_inference rl_on_policy_target
    """,
    "caches that a flush empties": """
        kv_cache_dtype quantization_param_path prefill_kv_cache_dequant_dtype qsa_indexer_dtype
        page_size c128_page_size swa_* disable_hybrid_swa_memory disable_chunked_prefix_cache
        radix_eviction_policy* disable_radix_cache enable_session_radix_cache enable_unified_memory
        enable_page_major_kv_layout enable_kv_cache_sharding enable_dsa_cache_layer_split
        enable_hierarchical_cache hicache_host_memory_* hicache_ratio hicache_size
        hicache_write_policy hicache_io_backend hicache_mem_layout enable_hisparse hisparse_config
        mamba_* max_mamba_cache_size enable_mamba_cache_stochastic_rounding int8_mamba_ckpt_size
        enable_int8_mamba_checkpoint enable_linear_replayssm* linear_replayssm_cache_len
    """,
    "kernels, graphs and compilation": """
        attention_backend decode_attention_backend prefill_attention_backend enable_lean_attention
        sampling_backend fp8_gemm_runner_backend fp4_gemm_runner_backend bf16_gemm_backend
        dsa_prefill_backend dsa_decode_backend dsa_topk_backend dsa_triton_union
        dsa_paged_mqa_logits_backend dsv4_prefill_backend dsv4_attn_backend linear_attn_*
        triton_attention_* disable_flashinfer_autotune flashinfer_autotune_skip_ops
        flashinfer_mla_disable_ragged enable_fused_qk_norm_rope enable_fused_moe_sum_all_reduce
        *cuda_graph* enable_cudagraph_gc enable_torch_compile* torch_compile_max_bs
    """,
    "parallelism that the loader shards for": """
        tp_size dp_size ep_size attn_dp_size attn_cp_size moe_dp_size dcp_size dcp_comm_backend
        moe_dense_tp_size shared_experts_tp_size enable_dp_attention* enable_dp_lm_head
        enable_tp_lm_head_all_to_all enable_attn_tp_input_scattered enable_shared_experts_attn_tp
        enable_dense_mlp_attn_tp disable_attn_tp_gather enable_prefill_cp cp_strategy
        enable_layernorm_sp disable_shared_experts_fusion enforce_shared_experts_fusion
        nnodes node_rank dist_init_addr dist_timeout nccl_port gated_launch_port
        dcp_replicate_q_proj
    """,
    "communication": """
        enable_p2p_check enable_nccl_nvls enable_symm_mem enable_torch_symm_mem enable_mscclpp
        disable_custom_all_reduce pre_warm_nccl boundary_reduction *allreduce_fusion* deepep_*
        flashinfer_a2a_dispatch_type flashinfer_mxfp4_moe_precision mooncake_ib_device
        disable_flashinfer_cutlass_moe_fp4_allgather enable_two_batch_overlap
        enable_single_batch_overlap tbo_token_distribution_threshold
    """,
    "adapters, which each load replaces": """
        enable_lora enable_lora_overlap_loading max_lora_rank lora_target_modules lora_paths
        max_loaded_loras max_loras_per_batch lora_eviction_policy lora_backend max_lora_chunk_size
        lora_strict_loading lora_drain_wait_threshold lora_use_virtual_experts
        experts_shared_outer_loras
    """,
    "images and sounds": """
        enable_multimodal mm_attention_backend enable_broadcast_mm_inputs_process mm_process_config
        mm_enable_dp_encoder mm_processor_worker_num mm_io_worker_num mm_preprocess_cache_size_mb
        mm_feature_transport allowed_media_domains media_url_max_file_size_mb
        limit_mm_data_per_request image_processor_backend disable_fast_image_processor
        enable_precise_embedding_interpolation
    """,
    "drafts, whose tokens the policy verifies": """
        speculative_draft_* speculative_num_* speculative_eagle_topk speculative_ngram_*
        speculative_dflash_* speculative_dspark_* speculative_domino_* speculative_adaptive*
        speculative_use_rejection_sampling speculative_use_block_verification speculative_token_map
        speculative_attention_mode speculative_boundary_reduction speculative_dsa_topk_backend
        speculative_moe_* enable_multi_layer_eagle
    """,
}

# These arguments are safe only with some of their values.
_VALUES = {
    "load_format": "safetensors dummy fastsafetensors instanttensor runai_streamer",
    "quantization": """
        fp8 mxfp8 w8a8_fp8 w8a8_int8 compressed-tensors awq awq_marlin gptq gptq_marlin moe_wna16
        mxfp4 modelopt modelopt_fp8 modelopt_fp4 modelopt_mixed
    """,
    "moe_runner_backend": """
        triton triton_kernel deep_gemm cutlass marlin aiter flashinfer_trtllm flashinfer_cutlass
        flashinfer_trtllm_routed flashinfer_mxfp4 flashinfer_cutedsl
    """,
    "moe_a2a_backend": "deepep deepep_v2 flashinfer mooncake mori nixl pplx",
    "speculative_algorithm": "EAGLE EAGLE3 NEXTN STANDALONE NGRAM FROZEN_KV_MTP DFLASH DSPARK",
}

# All of these names follow `SGLANG_`.
_VARIABLES_BY_PURPOSE = {
    "what the worker asks for": """
        EXPOSE_OWN_ENV_VARS RETURN_ORIGINAL_LOGPROB FORCE_STREAM_INTERVAL SANITIZE_NAN_LOGITS
        VLM_CACHE_SIZE_MB
    """,
    "the model's files and code": """
        USE_MODELSCOPE SORT_WEIGHT_FILES PREFETCH_BLOCK_SIZE_MB DISABLED_MODEL_ARCHS EXTERNAL_*
        ALLOW_OVERWRITE_LONGER_CONTEXT_LEN SKIP_SGL_KERNEL_VERSION_CHECK ROPE_CACHE_*
        SPEC_EXPANSION_SAFETY_FACTOR MOE_COPY_WEIGHT_VIEWS_BEFORE_H2D ENABLE_TORCH_INFERENCE_MODE
    """,
    "addresses, folders and timeouts": """
        *_DIR *TIMEOUT* PORT *_PORT_BASE TCP_STORE_PORT HOST_IP LOCAL_IP_NIC ZMQ_* NCCL_SO_PATH
        DISTRIBUTED_INIT_METHOD_OVERRIDE USE_PICKLE_IPC USE_MESSAGE_QUEUE_BROADCASTER RUN_ID
        ENABLE_REQUEST_DECOMPRESSION ENABLE_HEALTH_ENDPOINT_GENERATION DIAG_BYPASS_HEALTH_GENERATE
        FORCE_SHUTDOWN KILLPG_ON_SCHEDULER_EXCEPTION BLOCK_NONZERO_RANK_CHILDREN
    """,
    "devices and processes": """
        USE_CPU_ENGINE CPU_OMP_THREADS_BIND SET_CPU_AFFINITY *NUMA* CPU_WORKERS IO_WORKERS
        ONE_VISIBLE_DEVICE_PER_PROCESS IS_FIRST_RANK_ON_NODE SKIP_P2P_CHECK HUGEPAGE_SIZE
        MEMORY_SAVER_CUDA_GRAPH EMPTY_CACHE_INTERVAL FORCE_CONFIDENTIAL_COMPUTE
    """,
    "logs, profiles and checks": """
        LOG_* *_LOG LOGGING_CONFIG_PATH PROFILE_* NSYS_PROFILING TRACE_* OTLP_* ENABLE_METRICS_*
        ENABLE_NVTX_* RECORD_STEP_TIME MEM_PROFILE_MAX_ENTRIES BUCKET_* KERNEL_API_* CUDA_COREDUMP*
        PYSPY_DUMP_BEFORE_CRASH DETECT_SLOW_RANK DEBUG_MEMORY_POOL DEBUG_SYMM_MEM CRASH_ON_*
        ENABLE_STRICT_MEM_CHECK_* ENABLE_TP_MEMORY_INBALANCE_CHECK ENABLE_TREE_CACHE_SANITY_CHECK
        ENABLE_RANK_CONSENSUS_CHECKER ENABLE_ASYNC_ASSERT INVARIANT_CHECK CHECK_KV_PAGE_INVARIANTS
        LOAD_SNAPSHOT_USE_ZMQ CACHE_HIT_RATE_WINDOW_SECONDS RINGBUFFER_WARNING_INTERVAL
    """,
    "scheduling and caches": """
        *NEW_TOKEN_RATIO* RETRACT_DECODE_STEPS CLIP_MAX_NEW_TOKENS_ESTIMATION SCHEDULER_* PREFILL_*
        DYNAMIC_CHUNKING_SMOOTH_FACTOR DATA_PARALLEL_BUDGET_INTERVAL EXACT_CHUNK_FILL
        ENABLE_WAITING_PREFIX_REFRESH DISABLE_CONSECUTIVE_PREFILL_OVERLAP ENABLE_OVERLAP_PLAN_STREAM
        NCCL_ALL_GATHER_IN_OVERLAP_SCHEDULER_SYNC_BATCH ENABLE_COLOCATED_BATCH_GEN RADIX_FORCE_MISS
        CHUNKED_PREFIX_CACHE_THRESHOLD MAX_KV_CHUNK_CAPACITY SWA_EVICTION_INTERVAL USE_HND_KVCACHE
        *COMPACTION* NATIVE_MOVE_KV_CACHE ENABLE_POST_CAPTURE_KV_SIZING MAMBA_*_DTYPE HICACHE_HOST_*
        DISAGGREGATION_* MOONCAKE_* SYNC_TOKEN_IDS_ACROSS_TP SPEC_TP_SYNC
    """,
    "prompts, grammars and replies": """
        GRAMMAR_* DISABLE_OUTLINES_DISK_CACHE TOOL_STRICT_LEVEL FORWARD_UNKNOWN_TOOLS
        DEFAULT_THINKING *_REASONING_EFFORT PATCH_TOKENIZER BATCH_TOKENIZER_OUTPUTS
        PARALLEL_PROMPT_ENCODE* DETOKENIZER_MAX_STATES ENABLE_LOGPROB_CHUNK LOGPROB_CHUNK_SIZE
        ENABLE_FAST_INPUT_LOGPROBS IMAGE_MAX_PIXELS RESIZE_RESAMPLE MM_BUFFER_SIZE_MB
        MM_FEATURE_CACHE_MB MM_PRECOMPUTE_HASH MM_AVOID_RETOKENIZE MM_LOAD_MAX_RETRIES VIT_*
        FORCE_CPU_IMAGE_PREPROCESSING USE_CUDA_IPC_TRANSPORT USE_IPC_POOL_HANDLE_CACHE
    """,
    "kernels, graphs and compilation": """
        ENABLE_JIT_DEEPGEMM JIT_* DG_USE_NVRTC DEEPGEMM_* IS_FLASHINFER_AVAILABLE
        FLASHINFER_USE_* FLASHINFER_WORKSPACE_SIZE FLASHINFER_AUTOTUNE_* *_SPLIT_TILE_SIZE TRITON_*
        USE_CUSTOM_TRITON_KERNEL_CACHE USE_SGL_FA3_KERNEL DISABLE_LEAN_ATTENTION FORCE_FP8_MARLIN
        ENABLE_TORCH_COMPILE TORCH_COMPILE_MODE TORCH_DYNAMIC_SHAPE USE_BREAKABLE_CUDA_GRAPH
        ENABLE_CUDA_GRAPH_* DISABLE_DRAFT_EXTEND_CUDA_GRAPH *ALT_STREAM
        ENABLE_DETERMINISTIC_INFERENCE
        BATCH_INVARIANT_OPS_* ENABLE_FP8_GEMM_CONFIG_TUNE ENABLE_BF16_SPLITK_GEMM DSA_FUSE_TOPK
        USE_AITER USE_AITER_AR USE_AITER_AG USE_AITER_UNIFIED_ATTN USE_ROCM700A MOE_PADDING
        ROCM_FUSED_DECODE_MLA ROCM_USE_MULTI_STREAM AITER_MLA_PERSIST
    """,
    "what SGLang itself says to turn off for loads": """
        OPT_DEEPGEMM_HC_PRENORM OPT_HOPPER_BLOCK_FP8_BF16
    """,
    "communication": """
        *CUSTOM_ALL_REDUCE* USE_1STAGE_ALLREDUCE DETERMINISTIC_NCCL_NCHANNELS SYMM_MEM_*
        ENABLE_PCIE_IPC_ALLREDUCE PCIE_IPC_MAX_NUMEL DEEPEP_* MORI_* *_DISPATCH_TOKENS_PER_RANK
        *_BF16_DISPATCH MOE_NVFP4_DISPATCH DP_USE_* SHARED_EXPERT_TP1 ENABLE_EMBED_REPLICATION
    """,
}

PATTERNS = (
    *(name for names in _ARGUMENTS_BY_PURPOSE.values() for name in names.split()),
    *(f"SGLANG_{name}" for names in _VARIABLES_BY_PURPOSE.values() for name in names.split()),
)


def not_known_to_be_safe(names: Iterable[str], arguments: Json) -> list[str]:
    """Filters the names of a server's changed settings. `arguments` has its arguments' values."""

    def is_safe(name: str) -> bool:
        if name in _VALUES:
            return arguments.get(name) in _VALUES[name].split()
        family = [it for it in PATTERNS if it.isupper() == name.isupper()]
        return any(fnmatchcase(name, it) for it in family)

    return [name for name in names if not is_safe(name)]
