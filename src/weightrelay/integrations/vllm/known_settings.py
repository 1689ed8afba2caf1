"""The arguments and environment variables of vLLM 0.32 that are known to be safe.

A setting is safe if, with any value, vLLM keeps each weight where its loader puts it, unrounded,
and keeps nothing that outlives a load. Each of that release's settings was judged from vLLM's
documentation and source. journal/vllm-settings.md says why the others are left out.
"""

from weightrelay.integrations.vllm.wire import CPU_WORKER, START_ON, UNPACKED_CPU_WORKER


def _names(*groups: str, prefix: str = "") -> frozenset[str]:
    return frozenset(prefix + name for group in groups for name in group.split())


_WHOLE_ARGUMENTS = _names(
    # The API server, its logs and its metrics
    """
    model_tag headless config disable_log_stats aggregate_engine_logging fail_on_environ_validation
    shutdown_timeout gdn_prefill_backend kda_prefill_backend kda_decode_backend enable_log_requests
    lora_modules chat_template chat_template_content_format trust_request_chat_template
    trust_request_mm_kwargs default_chat_template_kwargs response_role return_tokens_as_token_ids
    enable_auto_tool_choice exclude_tools_when_tool_choice_none tool_call_parser tool_parser_plugin
    tool_strict_level tool_server max_log_len enable_prompt_tokens_details
    enable_per_request_metrics enable_server_load_tracking enable_force_include_usage
    sse_keep_alive_interval enable_tokenizer_info_endpoint enable_log_outputs enable_log_deltas
    cohere_is_reasoning_model cohere_format anthropic_disabled_thinking_effort log_error_stack
    tokens_only enable_scale_out fingerprint_mode fingerprint_value host port
    data_parallel_supervisor_port dp_supervisor_probe_interval_s dp_supervisor_probe_timeout_s
    dp_supervisor_probe_failure_threshold uds uvicorn_log_level disable_uvicorn_access_log
    disable_access_log_for_endpoints allow_credentials allowed_origins allowed_methods
    allowed_headers api_key ssl_keyfile ssl_certfile ssl_ca_certs enable_ssl_refresh ssl_cert_reqs
    ssl_ciphers root_path middleware enable_request_id_headers disable_fastapi_docs
    h11_max_incomplete_event_size h11_max_header_count enable_offline_docs
    enable_flash_late_interaction logging_config log_level log_config_file
    show_hidden_metrics_for_version otlp_traces_endpoint collect_detailed_traces
    per_request_spec_decode_metrics kv_cache_metrics kv_cache_metrics_sample
    custom_histogram_buckets cudagraph_metrics enable_layerwise_nvtx_tracing enable_mfu_metrics
    enable_logging_iteration_details jit_monitor_mode jit_monitor_verbose reasoning_parser
    reasoning_parser_plugin
    """,
    # The model's files, and how a start reads them
    """
    model tokenizer tokenizer_mode trust_remote_code seed allowed_local_media_path
    allowed_media_domains revision code_revision tokenizer_revision allow_deprecated_quantization
    enforce_eager enable_return_routed_experts return_sampling_mask max_logprobs use_fp64_gumbel
    enable_trace_replay disable_sliding_window disable_cascade_attn skip_tokenizer_init
    enable_prompt_embeds served_model_name config_format hf_token enable_sleep_mode
    sleep_mode_offload_cudagraph enable_cumem_allocator enable_nccl_comm_suspend model_impl
    io_processor_plugin renderer_num_workers download_dir safetensors_load_strategy
    safetensors_prefetch_num_threads safetensors_prefetch_block_size model_loader_extra_config
    ignore_patterns use_tqdm_on_load pt_load_map_location
    """,
    # Parallelism that places each weight once, at the start
    """
    distributed_executor_backend pipeline_parallel_size master_addr master_port nnodes node_rank
    distributed_timeout_seconds cpu_distributed_timeout_seconds numa_bind numa_bind_nodes
    numa_bind_cpus device_ids tensor_parallel_size decode_context_parallel_size dcp_comm_backend
    dcp_kv_cache_interleave_size cp_kv_cache_interleave_size prefill_context_parallel_size
    data_parallel_size data_parallel_start_rank data_parallel_size_local data_parallel_address
    data_parallel_rpc_port data_parallel_backend enable_hc_sp enable_expert_parallel
    enable_batch_sharded_sampling enable_ep_weight_filter all2all_backend enable_dbo
    enable_shm_tensor_arena ubatch_size dbo_decode_token_threshold dp_sync_interval
    dbo_prefill_token_threshold disable_nccl_for_dp_synchronization eplb_config
    expert_placement_strategy max_parallel_loading_workers ray_workers_use_nsight
    disable_custom_all_reduce worker_extension_cls
    """,
    # Caches and scheduling
    """
    block_size gpu_memory_utilization kv_cache_memory_bytes kv_cache_dtype num_gpu_blocks_override
    enable_prefix_caching prefix_caching_hash_algo prefix_cache_retention_interval
    kv_cache_dtype_skip_layers kv_sharing_fast_prefill swa_bounded_replay mamba_cache_dtype
    mamba_ssm_cache_dtype mamba_block_size prefix_match_unit mamba_cache_mode
    enable_mamba_shared_prefix_checkpoint replayssm_buffer_len use_replayssm max_num_batched_tokens
    max_num_scheduled_tokens max_num_seqs max_num_active_seqs max_num_queued_reqs
    max_num_queued_tokens long_prefill_token_threshold long_prefill_token_threshold_adaptive
    scheduling_policy enable_chunked_prefill disable_chunked_mm_input scheduler_reserve_full_isl
    watermark prefill_schedule_interval disable_hybrid_kv_cache_manager async_scheduling
    stream_interval cpu_offload_gb cpu_offload_params
    """,
    # Images, sounds and adapters
    """
    language_model_only limit_mm_per_prompt enable_mm_embeds media_io_kwargs mm_processor_kwargs
    mm_processor_cache_gb mm_processor_cache_type mm_hasher_algorithm
    mm_shm_cache_max_object_size_mb mm_encoder_tp_mode mm_encoder_attn_backend mm_encoder_attn_dtype
    mm_encoder_fp8_scale_path mm_encoder_fp8_scale_save_path mm_encoder_fp8_scale_save_margin
    interleave_mm_strings skip_mm_profiling mm_tensor_ipc mm_processor_device mm_ipc_gpu_memory_gb
    mm_device_do_normalize enable_lora max_loras max_lora_rank enable_tower_connector_lora
    max_cpu_loras fully_sharded_loras lora_target_modules specialize_active_lora
    enable_mixed_moe_lora_format max_lora_cls_labels
    """,
    # Kernels, compilation and the rest
    """
    attention_backend mamba_backend mamba_ssu_algorithm enable_mamba_cache_stochastic_rounding
    mamba_cache_philox_rounds cudagraph_capture_sizes max_cudagraph_capture_size ir_op_priority
    enable_flashinfer_autotune sparse_indexer_topk_backend spec_method spec_model spec_tokens
    kv_events_config reasoning_config structured_outputs_config aux_output_config profiler_config
    optimization_level performance_mode weight_transfer_config
    """,
    # The server's other checks refuse the harmful values of these, and give the reason.
    """
    dtype quantization hf_overrides hf_config_path generation_config override_generation_config
    logits_processors logprobs_mode watermark_config max_model_len api_server_count
    data_parallel_rank data_parallel_hybrid_lb data_parallel_external_lb default_mm_loras
    kv_transfer_config ec_transfer_config kv_offloading_size kv_offloading_backend
    """,
)
_FIELDS = {
    "compilation_config": """
    mode debug_dump_path cache_dir compile_cache_save_format backend custom_ops ir_enable_torch_wrap
    splitting_ops compile_mm_encoder cudagraph_mm_encoder encoder_cudagraph_token_budgets
    encoder_cudagraph_max_vision_items_per_batch encoder_cudagraph_max_frames_per_batch
    cudagraph_decoder_replay decoder_replay_cudagraph_capture_sizes decoder_replay_trim_threshold
    compile_sizes compile_ranges_endpoints cudagraph_mode cudagraph_num_of_warmups
    cudagraph_capture_sizes cudagraph_copy_inputs cudagraph_specialize_lora
    use_inductor_graph_partition pass_config max_cudagraph_capture_size dynamic_shapes_config
    local_cache_dir fast_moe_cold_start enabled_custom_ops disabled_custom_ops traced_files
    compilation_time encoder_compilation_time static_forward_context static_all_moe_layers
    inductor_compile_config.combo_kernels inductor_compile_config.benchmark_combo_kernel
    inductor_compile_config.max_autotune inductor_compile_config.coordinate_descent_tuning
    inductor_compile_config.enable_auto_functionalized_v2
    """,
    "attention_config": """
    backend minimax_m3_msa_decode_backend backend_per_kind flash_attn_version
    flash_attn_max_num_splits_for_cuda_graph tokenspeed_mla_min_split_kv
    tq_max_kv_splits_for_cuda_graph use_trtllm_attention disable_flashinfer_q_quantization
    mla_prefill_backend use_prefill_query_quantization indexer_kv_dtype indexer_sparse_logits
    sparse_mla_force_mqa sparse_mla_prefill_workspace_factor flex_attn_block_m flex_attn_block_n
    flex_attn_q_block_size flex_attn_kv_block_size
    """,
    "kernel_config": """
    ir_op_priority enable_flashinfer_autotune enable_rocm_segmented_attn_autotune
    enable_cutedsl_warmup enable_jit_warmup sparse_indexer_topk_backend
    """,
    "speculative_config": """
    enforce_eager num_speculative_tokens model method draft_tensor_parallel_size
    tensor_parallel_size quantization moe_backend attention_backend kv_cache_dtype max_model_len
    revision code_revision index_share_for_mtp_iteration disable_padded_drafter_batch
    disable_eagle_block_drop use_local_argmax_reduction use_heterogeneous_vocab prompt_lookup_max
    prompt_lookup_min parallel_drafting num_speculative_tokens_per_batch_size
    suffix_decoding_max_tree_depth suffix_decoding_max_cached_requests
    suffix_decoding_max_spec_factor suffix_decoding_min_token_prob draft_load_config
    rejection_sample_method synthetic_acceptance_rates synthetic_acceptance_length
    enable_adaptive_verification draft_sample_method dspark_draft_topk
    """,
    "additional_config": """
    gdn_prefill_backend kda_prefill_backend kda_decode_backend
    """,
}
SAFE_ARGUMENTS = _WHOLE_ARGUMENTS.union(
    *(_names(fields, prefix=f"{name}.") for name, fields in _FIELDS.items())
)

_KERNELS = _names(
    """
    auto triton batched_triton deep_gemm cutlass flashinfer_trtllm flashinfer_cutlass
    flashinfer_cutedsl flashinfer_cudnn flashinfer_b12x b12x marlin triton_unfused aiter torch
    machete fbgemm conch exllama xpu
    """,
)
# These arguments are safe only with these values, or at their defaults.
SAFE_VALUES = {
    "runner": _names("generate"),
    "convert": _names("none"),
    "offload_backend": _names("uva"),
    "worker_cls": _names(CPU_WORKER, UNPACKED_CPU_WORKER, "vllm.v1.worker.gpu_worker.Worker"),
    "load_format": _names(
        "hf dummy safetensors fastsafetensors instanttensor runai_streamer mistral pt npcache",
        START_ON,
    ),
    **dict.fromkeys(("moe_backend", "kernel_config.moe_backend"), _KERNELS),
    **dict.fromkeys(("linear_backend", "kernel_config.linear_backend"), _KERNELS),
}

SAFE_VARIABLES = _names(
    """
    ADAPTIVE_VERIFICATION_PROFILE_CONTEXT_LEN ALLOW_CHUNKED_LOCAL_ATTN_WITH_HYBRID_KV_CACHE
    ALLOW_INSECURE_SERIALIZATION ALLOW_LONG_MAX_MODEL_LEN ALLOW_RUNTIME_LORA_UPDATING
    ALLREDUCE_USE_FLASHINFER ALLREDUCE_USE_FLASHINFER_PCIE_IPC ALLREDUCE_USE_SYMM_MEM API_KEY
    ASSETS_CACHE ASSETS_CACHE_MODEL_CLEAN AUDIO_FETCH_TIMEOUT B12X_MOE_FP4_FORCE_A16 BATCH_INVARIANT
    BLOCKSCALE_FP8_GEMM_FLASHINFER BUILD_COMMIT BUILD_PIPELINE BUILD_URL CACHE_ROOT
    CHAT_TEMPLATE_RENDER_TIMEOUT COMPILE_CACHE_SAVE_FORMAT COMPUTE_NANS_IN_LOGITS CONFIGURE_LOGGING
    CONFIG_ROOT CPU_ATTN_SPLIT_KV CPU_CI_ENV CPU_INT4_W4A8 CPU_KVCACHE_SPACE CPU_NUM_OF_RESERVED_CPU
    CPU_OMP_THREADS_BIND CUDART_SO_PATH CUDA_COMPATIBILITY_PATH CUSTOM_SCOPES_FOR_PROFILING
    DBO_COMM_SMS DEBUG_DUMP_PATH DEBUG_LOG_API_SERVER_RESPONSE DEBUG_MFU_METRICS DEBUG_WORKSPACE
    DEEPEPLL_NVFP4_DISPATCH DEEPEP_BUFFER_SIZE_MB DEEPEP_HIGH_THROUGHPUT_FORCE_INTRA_NODE
    DEEPEP_LOW_LATENCY_USE_MNNVL DEEPEP_V2_ALLOW_HYBRID_MODE DEEPEP_V2_ALLOW_MULTIPLE_REDUCTION
    DEEPEP_V2_PREFER_OVERLAP DEEP_GEMM_WARMUP DISABLED_KERNELS DISABLE_COMPILE_CACHE
    DISABLE_DSV4_MEGAMOE_SHARED_EXPERT_FUSION DISABLE_LOG_LOGO DISABLE_PYNCCL
    DISABLE_REQUEST_ID_RANDOMIZATION DISABLE_SHARED_EXPERTS_STREAM DISTRIBUTED_USE_SPLIT_GROUP
    DOCKER_BUILD_CONTEXT DO_NOT_TRACK DP_MASTER_IP DP_MASTER_PORT DP_RANK DP_RANK_LOCAL DP_SIZE
    EC_SIDE_CHANNEL_HOST EC_SIDE_CHANNEL_PORT ELASTIC_EP_DRAIN_REQUESTS ENABLE_COHERE_API
    ENABLE_CUDAGRAPH_GC ENABLE_CUDA_COMPATIBILITY ENABLE_FLA_PACKED_RECURRENT_DECODE ENABLE_GEMM_RS
    ENABLE_INDUCTOR_COORDINATE_DESCENT_TUNING ENABLE_INDUCTOR_MAX_AUTOTUNE ENABLE_PREGRAD_PASSES
    ENABLE_RESPONSES_API_STORE ENABLE_STARTUP_PLAN ENABLE_V1_MULTIPROCESSING
    ENFORCE_STRICT_TOOL_CALLING ENGINE_READY_TIMEOUT_S EXECUTE_MODEL_TIMEOUT_SECONDS
    FASTSAFETENSORS_QUEUE_SIZE FLASHINFER_ALLREDUCE_BACKEND FLASHINFER_AUTOTUNE_CACHE_DIR
    FLASHINFER_AUTOTUNE_SKIP_OPS FLASHINFER_MOE_A2A_LOW_PRECISION_COMBINE
    FLASHINFER_WORKSPACE_BUFFER_SIZE FLOAT32_MATMUL_PRECISION FORCE_AOT_LOAD GC_DEBUG
    GDN_DECODE_KERNEL GPT_OSS_HARMONY_SYSTEM_INSTRUCTIONS GPT_OSS_SYSTEM_TOOL_MCP_LABELS
    GPU_NIC_PCIE_MAPPING GPU_SYNC_CHECK HAS_FLASHINFER_CUBIN HOST_IP HTTP_TIMEOUT_KEEP_ALIVE
    IMAGE_FETCH_TIMEOUT IMAGE_TAG KEEP_ALIVE_ON_ENGINE_DEATH KIMI_K3_AUX_ATTN_RES_STREAM
    KIMI_K3_GEMM_AR KV_CACHE_LAYOUT KV_EVENTS_USE_INT_BLOCK_HASHES KV_OFFLOAD_MAX_BATCH_DESCRIPTORS
    LOGGING_COLOR LOGGING_CONFIG_PATH LOGGING_LEVEL LOGGING_PREFIX LOGGING_STREAM
    LOG_BATCHSIZE_INTERVAL LOG_MODEL_INSPECTION LOG_STATS_INTERVAL LOOPBACK_IP LORA_DISABLE_PDL
    LORA_ENABLE_DUAL_STREAM LORA_RESOLVER_CACHE_DIR LORA_RESOLVER_HF_REPO_LIST MAIN_CUDA_VERSION
    MARLIN_USE_ATOMIC_ADD MAX_AUDIO_CLIP_FILESIZE_MB MAX_AUDIO_DECODE_BYTES
    MAX_AUDIO_DECODE_DURATION_S MAX_AUDIO_PREPROCESS_WORKERS MAX_BAD_WORDS_TOTAL_TOKENS
    MAX_COMPLETION_PROMPTS MAX_EMBED_DECODE_BYTES MAX_IMAGE_PIXELS MAX_MEDIA_DOWNLOAD_SIZE_MB
    MAX_NUM_BAD_WORDS MAX_N_SEQUENCES MAX_STOP_STRINGS MAX_TOKENS_PER_EXPERT_FP4_MOE MEDIA_CACHE
    MEDIA_CACHE_MAX_SIZE_MB MEDIA_CACHE_TTL_HOURS MEDIA_CONNECTOR MEDIA_FETCH_MAX_RETRIES
    MEDIA_LOADING_THREAD_COUNT MEDIA_URL_ALLOW_REDIRECTS MEMORY_PROFILER_ESTIMATE_CUDAGRAPHS
    MLA_DISABLE MODEL_REDIRECT_PATH MOE_SKIP_PADDING MOE_USE_DEEP_GEMM
    MOONCAKE_ABORT_REQUEST_TIMEOUT MOONCAKE_BOOTSTRAP_PORT MOONCAKE_CONNECTOR_TIMEOUT
    MOONCAKE_DISK_STAGING_USABLE_RATIO MOONCAKE_LOAD_RECV_THREADS MOONCAKE_STORE_TIER_LOG
    MQ_MAX_CHUNK_BYTES_MB MSGPACK_ZERO_COPY_THRESHOLD MULTI_STREAM_GEMM_TOKEN_THRESHOLD
    MXFP8_EMULATION_DEQUANT_AT_LOAD NCCL_INCLUDE_PATH NCCL_SO_PATH NIC_SELECTION_VARS
    NIXL_SIDE_CHANNEL_HOST NIXL_SIDE_CHANNEL_PORT NO_USAGE_STATS NVTX_SCOPES_FOR_PROFILING
    OBJECT_STORAGE_SHM_BUFFER_NAME P2P_HANDSHAKE_TIMEOUT_S P2P_IDLE_TIMEOUT_S P2P_MAX_PEERS
    P2P_SIDE_CHANNEL_HOST P2P_SIDE_CHANNEL_PORT PATTERN_MATCH_DEBUG PLUGINS PORT PP_LAYER_PARTITION
    PROCESS_NAME_PREFIX RAISE_ON_LOGIT_NANS RANDOMIZE_DP_DUMMY_INPUTS RAY_BUNDLE_INDICES
    RAY_DP_PACK_STRATEGY RAY_DP_PLACEMENT_NODE_IPS RAY_EXTRA_ENV_VARS_TO_COPY
    RAY_EXTRA_ENV_VAR_PREFIXES_TO_COPY RAY_PER_WORKER_GPUS REGEX_COMPILATION_TIMEOUT_S
    REPLICATE_EMBED RINGBUFFER_WARNING_INTERVAL ROCM_AITER_MLA_ASM_PADDING ROCM_AITER_MLA_DCP_VERIFY
    ROCM_AITER_MOE_DISPATCH_POLICY ROCM_FP8_MFMA_PAGE_ATTN ROCM_FP8_PADDING ROCM_MOE_PADDING
    ROCM_QUICK_REDUCE_CAST_BF16_TO_FP16 ROCM_QUICK_REDUCE_MAX_SIZE_BYTES_MB
    ROCM_QUICK_REDUCE_MIN_SIZE_BYTES_MB ROCM_QUICK_REDUCE_QUANTIZATION
    ROCM_QUICK_REDUCE_QUANTIZATION_MIN_SIZE_KB ROCM_SHUFFLE_KV_CACHE_LAYOUT
    ROCM_SLEEP_MEM_CHUNK_SIZE ROCM_USE_AITER ROCM_USE_AITER_CUSTOM_AR ROCM_USE_AITER_FP4BMM
    ROCM_USE_AITER_FP4_ASM_GEMM ROCM_USE_AITER_FP8BMM ROCM_USE_AITER_LINEAR
    ROCM_USE_AITER_LINEAR_HIPBMM ROCM_USE_AITER_MHA ROCM_USE_AITER_MLA ROCM_USE_AITER_MOE
    ROCM_USE_AITER_RMSNORM ROCM_USE_AITER_TRITON_GEMM ROCM_USE_AITER_TRITON_ROPE
    ROCM_USE_AITER_TRITON_SPARSE_MLA ROCM_USE_AITER_UNIFIED_ATTENTION ROCM_USE_SKINNY_GEMM
    RPC_BASE_PATH RUST_FRONTEND_PATH SERVER_DEV_MODE SHARED_EXPERTS_STREAM_TOKEN_THRESHOLD
    SKIP_MODEL_NAME_VALIDATION SKIP_P2P_CHECK SKIP_PRECOMPILED_VERSION_SUFFIX SKIP_VERSION_SUFFIX
    SPARSE_INDEXER_MAX_LOGITS_MB SSM_CONV_STATE_LAYOUT SYSTEM_START_DATE TARGET_DEVICE
    TOOL_JSON_ERROR_AUTOMATIC_RETRY TOOL_PARSE_REGEX_TIMEOUT_SECONDS TPU_USING_PATHWAYS
    TRACE_FUNCTION TRITON_FORCE_FIRST_CONFIG TRITON_JIT_WARMUP_NUM_THREADS TRITON_USE_TD
    TUNED_CONFIG_FOLDER USAGE_SOURCE USAGE_STATS_SERVER USE_AOT_COMPILE USE_BREAKABLE_CUDAGRAPH
    USE_BYTECODE_HOOK USE_DEEP_GEMM USE_DEEP_GEMM_E8M0 USE_DEEP_GEMM_TMA_ALIGNED_SCALES
    USE_DIRECT_DCP_A2A USE_DIRECT_DCP_KV_GATHER USE_DIRECT_DCP_Q_GATHER
    USE_EXPERIMENTAL_PARSER_CONTEXT USE_FASTOKENS USE_FLASHINFER_SAMPLER USE_FUSED_MOE_GROUPED_TOPK
    USE_LAYERNAME USE_MEGA_AOT_ARTIFACT USE_MODELSCOPE USE_NCCL_SYMM_MEM USE_OINK_OPS
    USE_PRECOMPILED USE_PRECOMPILED_RUST USE_RAY_COMPILED_DAG_CHANNEL_TYPE
    USE_RAY_COMPILED_DAG_OVERLAP_COMM USE_RAY_V2_EXECUTOR_BACKEND USE_RAY_WRAPPED_PP_COMM
    USE_RUST_BENCH USE_SPINLOOP_EXT USE_STANDALONE_COMPILE USE_TRITON_AWQ USE_V2_MODEL_RUNNER
    V1_OUTPUT_PROC_CHUNK_SIZE V1_USE_OUTLINES_CACHE VIDEO_FETCH_TIMEOUT VIDEO_LOADER_BACKEND
    WEIGHT_OFFLOADING_DISABLE_PIN_MEMORY WORKER_MULTIPROC_METHOD WORKER_SHUTDOWN_TIMEOUT_SECONDS
    WSL2_ENABLE_PIN_MEMORY XGRAMMAR_CACHE_MB XLA_CACHE_PATH XLA_CHECK_RECOMPILATION XLA_USE_SPMD
    XPU_FORCE_N_CONTIG_WEIGHT XPU_PP_MICROBATCH XPU_USE_SAMPLER_KERNEL ZENTORCH_WEIGHT_PREPACK
    """,
    prefix="VLLM_",
)
