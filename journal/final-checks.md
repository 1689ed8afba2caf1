# Whether earlier bugs have come back

Reviews left us 83 scripts that reproduce earlier bugs. They are not in this repository. Each exits with 1 while its bug shows, with 2 if it fails by itself, and otherwise with 0.
We ran them all, unchanged, at 9db5cb6d, on a busy machine with no GPU. **80 exited with 0, and 3 did not.** We traced each of the three, and none is its bug come back, so no code was changed.

| Scripts | Count | Exit with 0 | Exit with 1 | Exit with 2 |
|---|---|---|---|---|
| Wrong answers and leaks found at cd62d906 | 6 | 5 | 1 | 0 |
| Stops and needless refusals found at cd62d906 | 9 | 7 | 0 | 2 |
| Delays in buckets and joins found at cd62d906 | 4 | 4 | 0 | 0 |
| Bugs that were fixed before cd62d906 | 64 | 64 | 0 | 0 |

## The three that did not pass

### `a_load_kills_an_sglang_that_has_a_draft_model` exits with 1

SGLang dies of Triton's "0 active drivers". The script's server speculates on a CPU, where it can load weights but can't run a decode step. The script assumes that the worker asks for no token, but the [patch trial](sglang-patches.md) now generates a few.

| Run | Result |
|---|---|
| The same server with no worker and no load, asked for four tokens | It dies of the same error. |
| The unchanged script with `WEIGHTRELAY_PATCH_RESERVE=0`, which turns the trial off | It exits with 0, and none of the EAGLE3 draft's 11 parameters changes. |
| A copy whose server stops after one token, with the trial on and a second version | The second version is patched in. Only the draft's embedding changes, and it equals the policy's, which EAGLE3 shares. |
| That copy with a STANDALONE draft | The second version is patched in, and none of the draft's 9 parameters changes. |

We could have made the script pass by skipping the trial's decode steps, or patches altogether, on a server that speculates. The first would hide a stale copy of the weights that only decoding reads, and the second would cost every such server its patches. So we did neither.
No speculative decode step has run after a load or a patch, since that needs a GPU. `test_parts_that_no_server_here_runs_are_corrected` checks that a load reaches only the policy.

### `a_long_tmpdir_keeps_the_workers_vllm_from_starting` exits with 2

vLLM starts under the long `TMPDIR`, and serves. The script then attaches to the worker, which refuses: beside vLLM it now keeps one copy of the weights, unless `allow_attach` is set. That change is intended, and is in the changelog.
A copy of the script with `allow_attach = true` exits with 0, with logprobs within 0.010 of the trainer's on average.

### `the_worker_daemonset_gets_no_pod_on_a_tainted_gpu_node` exits with 2

The script reads a manifest that the Helm chart has replaced. `test_workers_are_placed_on_tainted_gpu_nodes` checks the same toleration in what Helm renders, and passed.

## The scripts that exit with 0

### Wrong answers and leaks

- `a_folder_that_lacks_its_first_and_last_shards_is_published`
- `a_gpu_s_vllm_rounds_fp8_weights_a_second_time`
- `a_reader_attaches_to_the_worker_of_another_cluster_of_the_same_name`
- `a_variable_sends_the_weights_to_another_endpoint_than_the_configured_one`
- `vllm_with_eplb_is_accepted_though_a_load_misplaces_its_experts`

### Stops and needless refusals

- `a_worker_with_the_usual_limit_of_1024_open_files_fails_its_rollouts`
- `doctor_passes_shared_memory_in_which_vllm_cannot_start`
- `merge_lora_under_fsdp2_s_cpu_offload_fails_with_nccl_alone`
- `publish_fails_on_a_host_of_several_gpus_under_torch_before_2_9`
- `status_hides_why_a_worker_with_too_little_shared_memory_fails`
- `the_reasons_of_etcd_3_6_are_lost`
- `under_gvisor_a_sound_relay_gives_up_its_share`

### Delays in buckets and joins

- `a_bucket_that_takes_one_write_a_second_to_a_key_is_shown_as_failing`
- `a_compaction_during_a_cold_start_wastes_the_link`
- `every_commit_waits_for_a_listing_of_the_whole_keyframe`
- `one_stalled_request_to_the_bucket_delays_a_version_by_10_s`

### Bugs that were fixed before cd62d906

- `a_failed_rollback_to_a_kept_version_makes_prune_free_nothing`
- `a_folder_with_an_alora_adapter_is_served_as_its_bare_base`
- `a_later_host_that_is_told_to_stop_drops_admitted_rollouts`
- `a_machine_that_takes_over_an_address_beside_its_own_never_joins_etcd`
- `a_member_that_is_taken_off_the_list_keeps_its_vote_and_wait_says_a_machine_can_be_spared`
- `a_model_is_served_with_other_rotary_frequencies_than_the_trainers`
- `a_name_that_does_not_resolve_at_boot_turns_a_replica_s_host_into_a_whole_worker`
- `a_pin_with_a_hash_is_granted_by_a_stale_worker`
- `a_proxy_in_the_environment_keeps_run_s_etcd_from_working`
- `a_relays_pattern_freezes_a_replicas_hosts_for_good`
- `a_repeated_restore_changes_a_rollback_s_hold`
- `a_replica_goes_back_after_a_pin_on_its_later_host`
- `a_replica_stays_stuck_on_a_version_that_one_host_had_no_room_for`
- `a_restore_that_skips_numbers_makes_a_keyframe_that_fills_the_disks`
- `a_rotation_of_keys_fails_a_replica_s_rollouts`
- `a_rotation_strands_the_trainers_running_batch`
- `a_running_reader_s_torch_tensors_keep_a_worker_out_of_service`
- `a_seed_makes_all_of_a_group_s_completions_the_same`
- `a_spare_never_takes_over_from_a_listed_host`
- `a_spare_that_cannot_serve_takes_a_sound_replica_down_for_good`
- `a_step_that_is_a_tensor_lets_workers_serve_the_abandoned_run`
- `a_swap_fails_new_rollouts_whose_image_vllm_has_seen`
- `a_swap_kills_vllm_under_a_rollout_whose_image_was_cached`
- `a_tilde_in_data_root_puts_the_stores_data_inside_the_machine_s_folder`
- `a_vllm_that_you_start_keeps_the_head_of_a_dropped_adapter`
- `a_whole_kept_version_cannot_be_exported_after_a_later_one_is_lost`
- `a_worker_of_one_version_exits_though_its_bytes_are_sound`
- `a_worker_s_quick_reboot_hangs_the_trainer_for_ever`
- `a_worker_whose_checkpoint_hangs_cannot_be_stopped`
- `an_empty_prompt_kills_sglang`
- `an_export_names_weights_that_it_does_not_have`
- `an_unpublished_first_version_ends_every_worker`
- `letting_go_deletes_the_version_of_an_unfinished_rollback`
- `lora_on_a_pipeline_parallel_trainer_is_refused`
- `one_derender_request_hangs_every_rollout_of_a_ready_worker`
- `one_flipped_bit_in_one_member_of_etcd_deletes_every_version`
- `one_liar_keeps_every_engine_from_its_restart`
- `one_member_s_unreadable_record_stops_publishing`
- `one_rank_alone_hangs_in_a_collective`
- `one_rank_alone_publishes_half_of_the_experts`
- `one_render_request_takes_gigabytes_of_the_workers_memory`
- `one_short_store_has_a_compaction_given_up_and_publishing_ends`
- `one_small_request_to_generate_kills_vllm`
- `one_workers_reports_freeze_both_relays_of_its_region`
- `sglangs_logprobs_are_not_the_models_under_a_penalty_or_a_bias`
- `sigusr1_to_a_whole_job_cuts_the_drain`
- `spares_form_a_second_replica_that_serves_an_older_version`
- `stores_that_fill_their_disks_kill_the_etcd_that_run_puts_beside_them`
- `the_callback_does_not_publish_weights_that_change_after_the_last_step`
- `the_callback_loses_the_last_weights_while_rank_0_saves`
- `the_callback_rounds_a_head_that_trl_computes_in_fp32`
- `trl_in_a_notebook_crashes_at_its_first_rollout`
- `trl_rollouts_run_past_the_end_of_the_turn`
- `trl_s_generation_kwargs_are_ignored_without_a_word`
- `trl_takes_its_own_version_for_another_publishers`
- `trl_trains_a_vision_model_on_prompts_without_their_text`
- `trl_trains_on_a_prompt_that_the_worker_did_not_read`
- `vllm_answers_with_garbage_after_a_diverged_version_is_rolled_back`
- `wait_and_status_say_all_is_well_while_a_restart_in_turn_stops_every_worker`
- `wait_counts_a_kept_version_that_a_small_store_has_deleted`
- `wait_raises_on_a_rank_that_was_paused_though_the_version_is_published`
- `with_five_members_and_one_down_a_restart_gives_up_a_second_seat`
- `workers_gets_no_rollout_while_one_relay_is_out_of_reach`
- `workers_never_uses_a_replica_that_is_split_by_pattern`
