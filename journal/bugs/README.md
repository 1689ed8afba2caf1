# Bugs, one page each

- [f1-cut-off-at-start](f1-cut-off-at-start.md): F1, a new worker that is cut off said that nothing was published
- [f2-old-key](f2-old-key.md): F2, a publish after the switch was signed with the old key
- [f3-f6-races-in-tests](f3-f6-races-in-tests.md): F3, F5 and F6, tests that raced or asked too little
- [f7-slow-vllm-start](f7-slow-vllm-start.md): F7, a restarted vLLM that missed its 90 s
- [h1-restore-fails](h1-restore-fails.md): H1, `restore` failed beside a full or slow store, and a worker waited for ever after it
- [h2-full-of-what-nobody-needs](h2-full-of-what-nobody-needs.md): H2, publishing stopped on disks full of what nobody needed
- [h3-hung-store-disk](h3-hung-store-disk.md): H3, one store's hung disk stopped export and the trainer
- [h3-workers-disk](h3-workers-disk.md): H3, a hung disk kept a worker from every swap
- [h4-bad-config](h4-bad-config.md): H4, one configuration stopped every vLLM
- [h4-tied-head](h4-tied-head.md): H4, LoRA on a tied head
- [h5-retired-key](h5-retired-key.md): H5, a worker could not start after a rotation
- [h6-rot-during-load](h6-rot-during-load.md): H6, rot during an engine's load deadlocked the worker
- [h7-file-changes-size](h7-file-changes-size.md): H7, a worker never joined while a small file kept changing size
- [x-a-small-file-reserved-the-weights](x-a-small-file-reserved-the-weights.md): A pin's small file, kept open, reserved the weights
- [h8-paused-reader](h8-paused-reader.md): H8, a paused reader kept a restarted worker from serving
- [h9-one-rank-hangs-the-others](h9-one-rank-hangs-the-others.md): H9, one rank hung the others
- [h10-forks](h10-forks.md): H10, a forked child kept the publisher's port and memory, and hung in its calls
- [h11-close](h11-close.md): H11, `close` hung a racing `publish`, and dropped the last version at exit
- [h12-generation-config](h12-generation-config.md): H12, the callback stopped a run over its generation settings
- [h12-refused-command-fences](h12-refused-command-fences.md): H12, a refused `publish` command fenced off the trainer
- [h13-model-of-no-bytes](h13-model-of-no-bytes.md): H13, a model of no bytes was compacted for ever
- [h14-bare-errors](h14-bare-errors.md): H14, a missing name and bare errors under FSDP2
- [h15-left-open](h15-left-open.md): H15, seven things that the journal had left open
- [l1-lost-commit](l1-lost-commit.md): L1, `publish` returned although its commit was lost
- [l2-empty-disk](l2-empty-disk.md): L2, an empty store or member of etcd counted at once
- [l3-failed-read](l3-failed-read.md): L3, one failed read deleted the last copy
- [l4-empty-witness](l4-empty-witness.md): L4, `restore` took an empty store for a witness
- [l5-silence-taken-for-loss](l5-silence-taken-for-loss.md): L5, a short outage made the trainer send a keyframe
- [l6-rollback-without-room](l6-rollback-without-room.md): L6, a rollback released the version that it was reading
- [l7-bucket-mark](l7-bucket-mark.md): L7, `publish` returned before the bucket had its mark
- [l8-false-mark](l8-false-mark.md): L8, a false mark in the bucket chose what was restored
- [l9-restore-deletes-older-chain](l9-restore-deletes-older-chain.md): L9, `restore` deleted the older chain
- [l10-t9-unasked-keyframe](l10-t9-unasked-keyframe.md): L10 and T9, keyframes for a compaction that seemed stalled
- [l11-wait](l11-wait.md): L11, `wait` took the unknown for well
- [l12-what-is-a-copy](l12-what-is-a-copy.md): L12, files that counted as copies and were not
- [l13-diff-overwrites-input](l13-diff-overwrites-input.md): L13, `diff` wrote over a shard of its input
- [l14-four-stores](l14-four-stores.md): L14, four stores were accepted
- [l15-bucket-and-restore](l15-bucket-and-restore.md): L15, four gaps with a bucket
- [l16-rotten-history](l16-rotten-history.md): L16, a restarted store lost a rotten history
- [s1-one-message](s1-one-message.md): S1, one message froze a store or a relay
- [s2-announcements](s2-announcements.md): S2, announcements and standing requests filled a node's memory
- [s3-pending-versions](s3-pending-versions.md): S3, a relay believed its sibling's pending versions
- [s4-costly-body](s4-costly-body.md): S4, one request body froze a worker and took a gigabyte
- [s5-long-prompt](s5-long-prompt.md): S5, one long prompt stopped the transformers engine
- [s5-requests-to-servers](s5-requests-to-servers.md): S5, one request killed SGLang, or had vLLM killed
- [s6-many-joins](s6-many-joins.md): S6, a worker that joined many times starved its region
- [s7-python-code-published](s7-python-code-published.md): S7, a folder's Python code reached the workers
- [s8-roles](s8-roles.md): S8, a worker reached nodes that it has no business with
- [t2-woken-relay](t2-woken-relay.md): T2, a woken relay whose sibling failed sent old deltas ahead of the new one
- [t4-restarted-relay](t4-restarted-relay.md): T4, a restarted relay owned pieces that it did not fetch
- [t5-lingering-relay](t5-lingering-relay.md): T5 in part, a link's round trip excused a sibling that lingers
- [t6-stall-at-a-time](t6-stall-at-a-time.md): T6, a region caught up, and relays repaired their files, a stall at a time
- [t7-full-drain](t7-full-drain.md): T7, a full drain before a slow load missed the 30 s
- [t8-short-lease](t8-short-lease.md): T8, a frozen relay outlasted a short lease
- [w1-two-writers](w1-two-writers.md): W1, a failed attempt's bits were served under its retry's tag
- [w2-old-hashes](w2-old-hashes.md): W2, a version was activated on hashes that were seconds old
- [w3-step-back](w3-step-back.md): W3, a worker went back when etcd lost one commit
- [w4-pin-then-gateway](w4-pin-then-gateway.md): W4, a client of both `attach` and the gateway saw the version go back
- [w5-engines-round](w5-engines-round.md): W5, engines that rounded the weights
- [w6-sglang-old-config](w6-sglang-old-config.md): W6, SGLang's old configuration under a new tag
- [w7-hole-at-a-swap](w7-hole-at-a-swap.md): W7, with a stop string a swap cut a hole in a rollout's text
- [w8-shards-taken-for-replicas](w8-shards-taken-for-replicas.md): W8, half of a tensor-parallel model
- [w9-checkpoint-saved-again](w9-checkpoint-saved-again.md): W9, a checkpoint that was being saved again was published as a mixture
- [w10-freed-tensors](w10-freed-tensors.md): W10, a tensor whose memory was freed
- [w11-rounded-tensors](w11-rounded-tensors.md): W11, scales and FP32 layers that were rounded
- [w12-published-names](w12-published-names.md): W12, names under FSDP2, and replicated layers
- [w13-last-step-label](w13-last-step-label.md): W13, the last weights under another step
- [w14-rotten-header](w14-rotten-header.md): W14, a reader kept a rotten header's tensors after the repair
- [w15-another-cluster-s-history](w15-another-cluster-s-history.md): W15, `log` and `explain` answered for another cluster
- [w16-last-store-fooled](w16-last-store-fooled.md): W16, an old disk or a proxy fooled the last store
- [x-bodies-of-no-length](x-bodies-of-no-length.md): the 33rd tiny request with no Content-Length was refused
- [x-byte-fallback](x-byte-fallback.md): the transformers engine garbled characters that are spelled in bytes
- [x-closed-between-reads](x-closed-between-reads.md): a store that was stopping logged an unexpected error
- [x-diverging-run](x-diverging-run.md): a few large deltas released every good version
- [x-engine-writes](x-engine-writes.md): a model's own code wrote into the verified buffer
- [x-export-overtaken](x-export-overtaken.md): an export of the head failed if a keyframe released its chain
- [x-frozen-bucket-stop](x-frozen-bucket-stop.md): a frozen bucket kept a store from stopping
- [x-fsdp1](x-fsdp1.md): FSDP1 published tied weights twice
- [x-listed-and-joined](x-listed-and-joined.md): a fleet installed as documented was at risk for ever
- [x-lost-image](x-lost-image.md): a rollout went on after a swap without its image
- [x-minimum-on-rollout](x-minimum-on-rollout.md): `/rollout` ignored `X-Min-Weights-Version`
- [x-neighbours-in-a-batch](x-neighbours-in-a-batch.md): in the transformers engine, a rollout's logprobs depended on its neighbours
- [x-no-tokenizer](x-no-tokenizer.md): a version without a tokenizer was served with an empty one
- [x-old-shards](x-old-shards.md): a folder's old shards were published in place of its new weights
- [x-raised-lease](x-raised-lease.md): raising `lease_s` made workers refuse
- [x-reasoning-as-answer](x-reasoning-as-answer.md): a swap turned a rollout's reasoning into its answer
- [x-region-alert](x-region-alert.md): no critical alert for a region of joined workers that was cut off
- [x-relays-foreign-folder](x-relays-foreign-folder.md): a relay took another cluster's data for its own
- [x-relays-hung-disk](x-relays-hung-disk.md): one relay's hung disk made its region stale
- [x-relays-power-cut](x-relays-power-cut.md): after a power cut no worker of the region started again
- [x-rotation-crosses-again](x-rotation-crosses-again.md): a rotation made a version cross the link again
- [x-router-logits](x-router-logits.md): the transformers engine aborted every batch of a model with `output_router_logits`
- [x-sglang-chat-logprobs](x-sglang-chat-logprobs.md): a chat through SGLang lacked logprobs
- [x-sglang-images](x-sglang-images.md): SGLang answered from an older version's image embeddings
- [x-sglang-tied-head](x-sglang-tied-head.md): SGLang refused the checkpoint that it was started on
- [x-smaller-store](x-smaller-store.md): a store with a smaller disk filled up with the kept keyframes
- [x-unwritable-store](x-unwritable-store.md): `status` said OK while disks took no write
- [x-vllm-reloads](x-vllm-reloads.md): vLLM kept Mamba's random convolutions, and never loaded Phi-2 or gpt-oss
- [x-wait-and-the-bucket](x-wait-and-the-bucket.md): `wait` ignored a store that couldn't use the bucket
- [b17-small-tensors](b17-small-tensors.md): B17, a delta of many small tensors
- [x-bad-vouchers](x-bad-vouchers.md): copies deleted on the word of a rotting or a full store
- [h17-h18-unequal-stores](h17-h18-unequal-stores.md): H17 and H18, a small store stayed behind or refused a rollback
- [x-sglang-choices](x-sglang-choices.md): a cut unfinished SGLang's finished choices, and its last chunk was dropped
- [x-files-left-behind](x-files-left-behind.md): named chat templates and `hf_quant_config.json` were not published
- [x-final-message-of-parts](x-final-message-of-parts.md): `segments.chat` raised TypeError
- [d44-older-nodes](d44-older-nodes.md): D44, older stores ignored the log's new fields
- [t15-compaction-announced](t15-compaction-announced.md): T15, a compaction's announcements filled the link's allowance
- [x-false-confirmation](x-false-confirmation.md): a store's unsigned word stopped the publisher
- [h15-quota](h15-quota.md): H15, compaction restarted for ever under a quota
- [x-read-only-accounts](x-read-only-accounts.md): failed deletions were counted as freed
- [f6-h16-stalls](f6-h16-stalls.md): F6 and H16, a stalled `status`, a split vote and a traceback
- [t16-slow-compaction](t16-slow-compaction.md): T16, a relay that compacted slowly lost its keyframe
- [t12-peers-trickle](t12-peers-trickle.md): T12, a new worker whose peers all trickled
- [t17-joining-at-a-compaction](t17-joining-at-a-compaction.md): T17, refuted: no peer had the pieces that a relay sent
- [t10-starved-workers](t10-starved-workers.md): T10, impossible: a relay sends over 4 copies to workers that are short of CPU
- [x-restore-without-witness](x-restore-without-witness.md): three more ways in which a restore lost versions or reused numbers
- [x-stray-etcd](x-stray-etcd.md): an etcd that never joined counted as a member
- [x-slow-store-reads](x-slow-store-reads.md): one slow store held up a restarted trainer
- [x-unseen-outages](x-unseen-outages.md): `status` and the alerts missed five troubles
- [x-slow-etcd-leader](x-slow-etcd-leader.md): the stores swamped a slow leader of etcd
- [x-sglang-chat-as-completion](x-sglang-chat-as-completion.md): a chat through SGLang lost its settings at a swap, and changed with logprobs
- [x-vllm-int8](x-vllm-int8.md): vLLM answered garbage for an INT8 model
- [h15-vllm](h15-vllm.md): H15, a hung vLLM seemed ready, and a killed one leaked
- [t3-dense-deltas](t3-dense-deltas.md): T3, short queues, and shares that can be taken over
- [t1-parted-relays](t1-parted-relays.md): T1 and T20, relays hear of each other through the stores
- [t14-distrust-outlasted-its-cause](t14-distrust-outlasted-its-cause.md): T14, a relay that had recovered stayed distrusted if the trainer never paused
- [t14-swamped-relays](t14-swamped-relays.md): T14 and T12, pieces crossed twice for no worker
- [x-slow-store](x-slow-store.md): one slow store made a whole region late
- [x-outer-caches](x-outer-caches.md): vLLM answered from an older version's cache in a connector
- [x-vllm-dies-in-a-load](x-vllm-dies-in-a-load.md): a vLLM that died in a load was not replaced for 600 s
- [x-malformed-tool-call](x-malformed-tool-call.md): a malformed tool call vanished from vLLM's reply
- [x-roberta-positions](x-roberta-positions.md): the transformers engine gave RoBERTa wrong positions
- [t19-keyframe-after-a-cut](t19-keyframe-after-a-cut.md): T19, relays waited for each other while making a keyframe
- [t11-full-size](t11-full-size.md): T11, open: at 140 GB a returning worker is late
- [s9-huge-pending-version](s9-huge-pending-version.md): S9, a pending version that was claimed to be huge
- [h15-container-limit](h15-container-limit.md): H15, a container's memory limit
- [x-callback-ranks-disagree](x-callback-ranks-disagree.md): the callback's ranks disagreed about an uncertain version
- [x-peft-names](x-peft-names.md): mixed LoRA and LLaMA-Adapter under PEFT's names
- [x-slow-relay](x-slow-relay.md): one slow relay made its region late
- [x-variables-moved-the-bucket](x-variables-moved-the-bucket.md): variables decided where the weights went
- [x-a-worker-s-last-error](x-a-worker-s-last-error.md): a worker's fatal error stayed in its own log
- [x-wait-before-tethers](x-wait-before-tethers.md): `wait` returned before a restarted store could stand alone
- [x-busy-vllm](x-busy-vllm.md): a busy vLLM was taken for dead
- [t13-frozen-relay](t13-frozen-relay.md): T13, in part: a frozen relay made a dense delta late
- [t21-cold-region](t21-cold-region.md): T21, a region that started with nothing was late
- [x-neighbours-top-logprobs](x-neighbours-top-logprobs.md): one request to vLLM falsified the others' top logprobs
- [t22-very-slow-link](t22-very-slow-link.md): T22, deltas crossed a very slow link twice
- [x-slow-engine](x-slow-engine.md): an engine that is slow to load missed the 30 s
- [t11-added-tensor](t11-added-tensor.md): T11, a new layout freed and allocated both buffers
- [x-vllm-frozen-load](x-vllm-frozen-load.md): a vLLM that froze in a load was waited for 600 s
- [x-vllm-echo](x-vllm-echo.md): an echo lacked `prompt_logprobs`, and a cut one counted no tokens
- [x-sglang-meta-info](x-sglang-meta-info.md): two options of SGLang's chats were refused or ignored
- [x-empty-frames](x-empty-frames.md): empty frames froze relays and stores
- [x-unasked-replies](x-unasked-replies.md): a relay's replies to nothing filled its workers' memory
- [x-interrupted-accept-loss](x-interrupted-accept-loss.md): after an interrupted `--accept-loss`, a plain `restore` dropped versions
- [x-quadratic-address](x-quadratic-address.md): one relay's report froze the monitor
- [x-sglang-tool-calls](x-sglang-tool-calls.md): a call that the model never made
- [x-continuation-options](x-continuation-options.md): options that mean something else after a cut
- [x-vllm-warm-up](x-vllm-warm-up.md): a sound model was never served
- [x-sglang-dead-ends](x-sglang-dead-ends.md): a grammar killed SGLang, and W21
- [x-cancelled-submit](x-cancelled-submit.md): a cancelled `submit` could still commit
- [x-conjugate-views](x-conjugate-views.md): a conjugate view was dropped as a tied weight
- [x-tensor-as-file](x-tensor-as-file.md): a tensor could pass for a small file
- [x-vllm-dead-rank](x-vllm-dead-rank.md): one of two ranks died, and the worker stayed ready
- [x-small-losses](x-small-losses.md): routed experts, a count of tokens, and two ways to publish the wrong LoRA
- [x-copy-lost-before-commit](x-copy-lost-before-commit.md): `publish` returned with one copy
- [x-etcd-procedures](x-etcd-procedures.md): an old member undid a restore, and a replacement couldn't be run again
- [x-region-not-starting](x-region-not-starting.md): no critical alert for a region that never got started
- [x-operators-leads](x-operators-leads.md): an old key after `retire`'s check, and what `wait` overlooked
- [h15-starved-stores](h15-starved-stores.md): H15, a store that was short of CPU was given handshakes to do
- [x-split-region-limit](x-split-region-limit.md): a split region took twice its link limit
- [t25-slow-store](t25-slow-store.md): T25, three cases of the link that held only with some seeds
- [t26-dense-successor](t26-dense-successor.md): T26, a small version waited for the dense one after it
- [t27-keyframe-overtakes](t27-keyframe-overtakes.md): T27, a keyframe makes the delta before it late
- [x-vllm-stop-and-reasoning](x-vllm-stop-and-reasoning.md): a stop string moved vLLM's reasoning into the answer
- [x-vllm-dead-ends](x-vllm-dead-ends.md): a grammar's dead end on vLLM passed for a cut
- [x-sglang-grammar-and-reasoning](x-sglang-grammar-and-reasoning.md): with token ids, a chat with a grammar skipped its reasoning
- [x-sglang-streamed-logprobs](x-sglang-streamed-logprobs.md): a streamed chat with logprobs was a 503, and ids ran ahead of logprobs
- [x-kept-files](x-kept-files.md): `keep_files` published no files when the head's manifest was out of reach
- [x-lost-keyframe](x-lost-keyframe.md): a keyframe that every store had lost was never made again
- [x-partial-keyframe](x-partial-keyframe.md): an abandoned keyframe without its first piece stayed on the disk
- [x-wait-after-a-relay](x-wait-after-a-relay.md): `wait` missed the workers of a relay that had just stopped
- [x-invented-history](x-invented-history.md): a lying relay could crowd the true versions out of the history
- [x-relay-reserves-room](x-relay-reserves-room.md): a relay could take up a store's room with one request
- [x-hanging-dns](x-hanging-dns.md): two peers whose names hung in DNS kept a worker from reaching its relays
- [x-stuck-worker-alert](x-stuck-worker-alert.md): one stuck worker kept the alert for slow versions from firing
- [x-goodbye-to-a-frozen-relay](x-goodbye-to-a-frozen-relay.md): a worker that stopped while its relay was frozen was later shown as not answering
- [x-monitors-bucket](x-monitors-bucket.md): after a move from a bucket, two critical alerts fired for good
- [x-emptied-store](x-emptied-store.md): a store whose files were deleted while it ran stayed full
- [x-three-timeouts](x-three-timeouts.md): beside a full store and a dead one, `publish` raised only after three timeouts
- [x-full-and-dead-alert](x-full-and-dead-alert.md): no critical alert fired with one store down and another full
- [h20-forgotten-worker](h20-forgotten-worker.md): H20, a running worker that was cut off was forgotten after 15 minutes
- [h21-emptied-shared-memory](h21-emptied-shared-memory.md): H21, a worker whose shared memory was emptied refused every pin; a pin or an engine could silently lack a deleted file
- [x-keys-that-do-not-load](x-keys-that-do-not-load.md): a rotation cut off a node that could not load its new keys
- [t29-rot-beside-empty-relays](t29-rot-beside-empty-relays.md): T29, beside emptied relays, a worker's rot is repaired over the link
- [x-tensors-without-values](x-tensors-without-values.md): a `None` was left out of a version, and lazy zeros were published as garbage
- [x-restore-ignores-prepared](x-restore-ignores-prepared.md): `restore` dropped or refused a version that a signed mark showed prepared
- [x-unsigned-marks-restore](x-unsigned-marks-restore.md): with no signed mark of the head, `restore` passed over it
- [x-closed-socket](x-closed-socket.md): a peer that left tripped an "unexpected error" in a relay
- [x-sglang-nan-logits](x-sglang-nan-logits.md): W18, SGLang sampled at random from logits that were NaN (in part open)
- [x-vllm-defaults](x-vllm-defaults.md): vLLM normalised images with random numbers, and kept a cache's random scales
- [x-vllm-split-character](x-vllm-split-character.md): after a cut inside a character, vLLM repeated the prompt, and stopped on it
- [x-transformers-split-run](x-transformers-split-run.md): a cut in a run of split characters lost whole ones
- [x-vllm-request-options](x-vllm-request-options.md): `top_k` killed a vLLM that speculates on a CPU, `vllm_xargs` gave a 503, and `prompt_embeds` were not counted
- [x-vllm-seed-on-a-cpu](x-vllm-seed-on-a-cpu.md): a request with a seed killed vLLM on a CPU
- [t30-reads-on-a-full-link](t30-reads-on-a-full-link.md): T30, reads of the head are too slow on a full link (open)
- [x-interrupted-at-the-start](x-interrupted-at-the-start.md): an interrupted publish committed a mixture of steps, or hung the publisher
- [x-first-version-s-lease](x-first-version-s-lease.md): a worker judged the first version by its own longer lease
- [x-deleted-mark](x-deleted-mark.md): a running store did not write its deleted high-water mark again
- [x-falsely-full](x-falsely-full.md): a store with room took itself for full, and deleted its older chain
- [w20-sglang-split-character](w20-sglang-split-character.md): W20, a cut on SGLang dropped whole characters before a split one, and its stream repeats some (in part open)
- [h24-forked-child-s-exit](h24-forked-child-s-exit.md): H24, a forked child that ends by `sys.exit` crashes (open)
- [f10-a-rollout-ends-before-its-cut](f10-a-rollout-ends-before-its-cut.md): F10, a test's rollout ended before its cut
- [f11-campaigns-on-starved-cores](f11-campaigns-on-starved-cores.md): F11, the fault campaigns refuse on starved cores
- [f13-loosened-tests](f13-loosened-tests.md): F13, limits were raised, excuses added and workloads shrunk
- [f14-unseeded-and-unstrict](f14-unseeded-and-unstrict.md): F14, tests that no seed repeated, and expected failures that could not fail
- [h30-a-dead-connection-hangs-the-trainer](h30-a-dead-connection-hangs-the-trainer.md): H30, a worker's quick reboot hung the trainer
- [h31-workers-gets-no-rollout](h31-workers-gets-no-rollout.md): H31, `Workers` got no rollout from a worker that served
- [h32-member-cannot-join](h32-member-cannot-join.md): H32, a member of etcd couldn't join with a proxy, a second address, or five members
- [h34-full-stores-kill-etcd](h34-full-stores-kill-etcd.md): H34, full stores crashed the etcd beside them
- [h35-images-across-a-swap](h35-images-across-a-swap.md): H35, a swap killed vLLM under a rollout whose image was cached, or failed new ones
- [h36-replica-stuck-on-a-version](h36-replica-stuck-on-a-version.md): H36, a replica stayed stuck on a version that one host had no room for
- [h37-spares](h37-spares.md): H37, a spare took a sound replica down, or never took over
- [h38-training-ends-needlessly](h38-training-ends-needlessly.md): Training ended for no good reason (H38)
- [h39-a-reader-s-torch-tensors](h39-a-reader-s-torch-tensors.md): H39, a running reader's `torch_tensors` kept a worker out of service
- [h40-planned-work-drops-rollouts](h40-planned-work-drops-rollouts.md): H40, planned work dropped rollouts
- [h41-name-resolves-late](h41-name-resolves-late.md): H41, a name that resolved late made a replica's host a whole worker
- [h42-hung-checkpoint](h42-hung-checkpoint.md): H42, a hung `--from` kept a worker from serving, and from stopping
- [h43-needless-exits](h43-needless-exits.md): H43, a worker exited for a version that was never published, or though its bytes were sound
- [h44-hung-sglang-looks-ready](h44-hung-sglang-looks-ready.md): H44, an SGLang whose scheduler hung looked ready
- [j17-fenced-names-nobody](j17-fenced-names-nobody.md): `Fenced` named nobody if one process had opened both publishers (J17)
- [j19-first-use](j19-first-use.md): J19, `doctor` checked the wrong disk, and `status` cut off a remedy
- [j38-ranks-under-a-hold](j38-ranks-under-a-hold.md): Under a rollback's hold, only rank 0 raised `Fenced` (J38)
- [l25-tilde-in-data-root](l25-tilde-in-data-root.md): L25, `data_root = "~/wr"` put the data inside the machine's folder
- [l26-old-disk-votes](l26-old-disk-votes.md): L26, a member of etcd on an old disk voted, and a number was used twice
- [l27-sound-member-erased](l27-sound-member-erased.md): L27, `run` erased a sound member, and an old machine evicted its successor
- [l29-folders-not-synced](l29-folders-not-synced.md): L29, new folders' names were not synced
- [l31-changing-units](l31-changing-units.md): L31, changing between the two kinds of unit started empty stores
- [s20-ports-of-vllms-ranks](s20-ports-of-vllms-ranks.md): S20, whoever reached the ports of vLLM's ranks could run code on the host
- [s21-one-request-kills-an-engine](s21-one-request-kills-an-engine.md): S21, W49, one small request killed vLLM, and one empty prompt SGLang
- [s22-patterns-of-other-nodes](s22-patterns-of-other-nodes.md): S22, one node's patterns froze relays and a replica's hosts
- [s23-costly-reading-routes](s23-costly-reading-routes.md): S23, one request held up a worker's rollouts, or took gigabytes of its memory
- [s26-an-engines-key](s26-an-engines-key.md): S26, an engine's key was on its command line, and could load other weights under a tag
- [t41-ordinary-folders-refused](t41-ordinary-folders-refused.md): Ordinary folders were refused (T41, K97, K98)
- [w30-nan-outlives-its-version](w30-nan-outlives-its-version.md): W30, vLLM answered with garbage after a diverged version was rolled back
- [w31-head-of-a-dropped-adapter](w31-head-of-a-dropped-adapter.md): W31, a vLLM that you start kept the head of an adapter that had gone
- [w32-pin-with-a-hash](w32-pin-with-a-hash.md): W32, a pin with a hash skipped admission
- [w33-replica-goes-back](w33-replica-goes-back.md): W33, a replica went back
- [w34-prompts-without-their-text](w34-prompts-without-their-text.md): Chats lost their text on the way to the model (W34)
- [w35-trl-s-sampling](w35-trl-s-sampling.md): Rollouts were not sampled as TRL had asked (W35, K22)
- [w36-sglang-logprobs](w36-sglang-logprobs.md): W36, SGLang's logprobs were from after penalties, biases and grammars
- [w37-config-is-not-the-model-s](w37-config-is-not-the-model-s.md): A version's config.json was not the live model's (W37)
- [w38-alora-served-as-its-base](w38-alora-served-as-its-base.md): A folder with an aLoRA adapter was served as its bare base (W38)
- [w39-callback-s-head-and-last-weights](w39-callback-s-head-and-last-weights.md): The callback rounded an FP32 head, and left out the last weights (W39)
- [w40-one-rank-alone](w40-one-rank-alone.md): One rank alone published half of the experts, or hung (W40)
- [w41-unnoticed-resumes](w41-unnoticed-resumes.md): A resume went unnoticed, so workers served the abandoned run (W41, K11)
- [w42-all-is-well](w42-all-is-well.md): W42, `wait` and `status` said that all was well while no worker served
- [w43-arrays-that-outlive-a-pin](w43-arrays-that-outlive-a-pin.md): W43, arrays that outlived a pin silently became other weights, or zeros
- [w44-not-the-model](w44-not-the-model.md): What was published was not the model (W44)
- [w46-stale-reads](w46-stale-reads.md): W46, `run` only warns of an etcd that gives stale reads (refuted in simulation)
- [w47-rot-before-the-swap](w47-rot-before-the-swap.md): W47, a replica's host could swap to bytes that had rotted after their last check
- [w48-rot-until-a-scrub](w48-rot-until-a-scrub.md): W48, rot gives wrong answers until it is found
- [x-a-second-keyframe-discards-the-first](x-a-second-keyframe-discards-the-first.md): A second keyframe throws away the crossing of the first
- [x-empty-stores-counted](x-empty-stores-counted.md): `status` counted empty stores as copies before a restore
- [x-lora-under-rank0-only](x-lora-under-rank0-only.md): LoRA under FSDP1's `rank0_only` raised `KeyError`
- [x-namesake-hides-a-worker](x-namesake-hides-a-worker.md): `status` dropped a cut-off worker whose namesake still ran
- [x-rotation-drops-a-shared-etcd](x-rotation-drops-a-shared-etcd.md): A rotation cut a cluster off from a shared etcd
- [x-segments-dropped-options](x-segments-dropped-options.md): `segments` lost a rollout's ids, and ignored headers
- [x-verl-s-load-revoked-by-a-resume](x-verl-s-load-revoked-by-a-resume.md): A resume revoked verl's own load
- [x-version-waits-for-the-next](x-version-waits-for-the-next.md): A version that had arrived waited for the next one
- [x-wait-and-older-versions](x-wait-and-older-versions.md): `wait` returned while only the bucket had the older versions
- [x-wait-overlooks-the-trainer](x-wait-overlooks-the-trainer.md): `wait` overlooked the trainer once all stores had restarted
- [f12-fetcher-test-under-load](f12-fetcher-test-under-load.md): F12, a test of the fetcher failed under load
- [h31-replica-split-by-pattern](h31-replica-split-by-pattern.md): H31, `Workers` never used a replica that is split by pattern
- [h33-a-compaction-given-up](h33-a-compaction-given-up.md): Publishing ended for good in the promised room (H33)
- [h45-partial-lora-on-a-delta-net](h45-partial-lora-on-a-delta-net.md): H45, Qwen3.5 with LoRA on only some projections restarted vLLM again and again
- [k38-needless-warning](k38-needless-warning.md): K38, `status` warned of a compaction that had room
- [l20-wait-counts-a-deleted-copy](l20-wait-counts-a-deleted-copy.md): `wait` counted a kept version that a store had deleted (L20)
- [l21-a-rotten-member-of-etcd](l21-a-rotten-member-of-etcd.md): One flipped bit in one member of etcd deleted every version (L21)
- [l22-a-rollback-s-version](l22-a-rollback-s-version.md): Letting go deleted the version of an unfinished rollback (L22)
- [l23-a-repeated-restore](l23-a-repeated-restore.md): A repeated `restore` changed a rollback's hold (L23)
- [l24-before-a-lost-version](l24-before-a-lost-version.md): A whole version couldn't be exported once a later one was lost (L24)
- [l28-a-set-aside-file](l28-a-set-aside-file.md): A full store deleted a set-aside file that it couldn't rewrite (L28)
- [l30-a-silent-connection-to-etcd](l30-a-silent-connection-to-etcd.md): A connection to etcd that was lost silently counted for `wait` (L30, J3)
- [l31-moving-back-from-a-bucket](l31-moving-back-from-a-bucket.md): The steps for moving back from a bucket could leave versions behind (L31)
- [s24-invented-workers](s24-invented-workers.md): S24, invented workers keep a region's engines from a version (partly fixed)
- [s25-retiring-keys](s25-retiring-keys.md): S25, retiring a key cost a kept version, and a node whose keys hung went unnoticed
- [s27-posing-as-a-host](s27-posing-as-a-host.md): S27, any worker can pose as a replica's host (open)
- [w42-unlisted-voter](w42-unlisted-voter.md): W42, a member that was taken off the list kept its vote unnoticed
- [w45-engines-compute-otherwise](w45-engines-compute-otherwise.md): W45, an engine computed otherwise than the trainer, in a way that no list named
- [w49-exported-dora](w49-exported-dora.md): `from_pretrained` on an export with DoRA gave another policy (W49)
- [w50-a-hold-s-number](w50-a-hold-s-number.md): A rollback after a failed one had the same number (K35)
- [x-a-bad-request-fails-the-next](x-a-bad-request-fails-the-next.md): A request that tripped vLLM could fail the next one
- [x-a-rotten-folder](x-a-rotten-folder.md): One rotten folder was never repaired, and ended the store
- [x-an-unreadable-mark](x-an-unreadable-mark.md): A bad sector in `seen` kept a store or worker from starting
- [x-an-urgent-report-goes-unhelped](x-an-urgent-report-goes-unhelped.md): After a long cut, a few workers waited 5 s for a delta
- [x-another-cluster-s-bucket](x-another-cluster-s-bucket.md): A cluster that moved to a bucket deleted another's versions
- [x-attention-cap-dropped](x-attention-cap-dropped.md): The transformers engine left out Gemma 2's cap on attention scores
- [x-bucket-and-one-machine](x-bucket-and-one-machine.md): With a bucket, `status` said OK while `publish` was refused
- [x-damaged-member-holds-up-the-others](x-damaged-member-holds-up-the-others.md): One damaged member kept two sound ones from starting
- [x-new-worker-waits-for-a-crossing-head](x-new-worker-waits-for-a-crossing-head.md): A new worker stopped copying from its peer to wait for a head that was still crossing (open)
- [x-retired-keys-come-back](x-retired-keys-come-back.md): The next rotation trusted retired keys again
- [x-sglang-runs-a-clients-code](x-sglang-runs-a-clients-code.md): A rollout client could run code in SGLang
- [x-verl-took-a-part](x-verl-took-a-part.md): verl took one host's part for the whole update
- [x-rank-frozen-before-its-first-beat](x-rank-frozen-before-its-first-beat.md): A rank of vLLM that froze before its first heartbeat was never noticed
- [f12-rollback-drill](f12-rollback-drill.md): F12 (J68), the drill of a rollback failed on slow cores
- [l26-memory-snapshots](l26-memory-snapshots.md): L26 (K3), members of etcd that are resumed from snapshots of their memory lose commits
- [l26-own-etcd-on-an-old-disk](l26-own-etcd-on-an-old-disk.md): L26 (K4), in an etcd that a lab runs, a member on an old disk voted at once
- [x-leftover-permit](x-leftover-permit.md): An `accept-loss` that came too late let an old disk vote at a later start
- [x-unreadable-wal](x-unreadable-wal.md): A member of etcd whose log file gave EIO never joined again
- [f-rot-found-after-a-vouch](f-rot-found-after-a-vouch.md): The simulation blamed a commit for rot that was found after the store had vouched
- [h46-a-slow-keep](h46-a-slow-keep.md): A slow `Publisher.keep` held up `publish` in another thread (H46)
- [h46-a-stopping-store](h46-a-stopping-store.md): A store that is told to stop doesn't check the other two (H46, K77)
- [h46-etcd-fills](h46-etcd-fills.md): An etcd without auto-compaction filled up (H46, K73)
- [h46-small-stores](h46-small-stores.md): A small store took too few older pieces, or too many (H46)
- [j16-frozen-relay-blames-its-buffers](j16-frozen-relay-blames-its-buffers.md): A relay that had been frozen warned of its socket buffers (J16)
- [k31-vllm-logprobs-under-a-grammar](k31-vllm-logprobs-under-a-grammar.md): K31, under a grammar, vLLM's logprobs were among the allowed tokens alone
- [k32-byte-fallback-at-a-cut](k32-byte-fallback-at-a-cut.md): K32 (W50), with byte fallback, a cut rollout's text differed from the uncut one's
- [l30-a-damaged-object-counted](l30-a-damaged-object-counted.md): A damaged object in the bucket counted as a copy (L30, K5)
- [l30-an-old-key-s-keyframe](l30-an-old-key-s-keyframe.md): A store took a keyframe that the old key signed (L30, J4)
- [l30-the-local-bucket](l30-the-local-bucket.md): `up --bucket local` didn't sync (L30, K6)
- [l30-two-stores-on-one-host](l30-two-stores-on-one-host.md): Two stores that rest on one machine counted as two copies (L30, K2)
- [l31-instance-of-the-unit](l31-instance-of-the-unit.md): L31, stores started empty if the unit's instance was not the host's name
- [s28-a-false-mark](s28-a-false-mark.md): One false mark in the bucket stopped the whole cluster (S28, K51)
- [x-a-member-that-stops-applying](x-a-member-that-stops-applying.md): One member that had stopped applying writes stopped publishing
- [x-a-note-that-is-no-json](x-a-note-that-is-no-json.md): A note on `model.config` made `publish` raise `TypeError`
- [x-a-pin-s-files-after-its-block](x-a-pin-s-files-after-its-block.md): A pin's `files` were a later version's if first read after the block
- [x-a-preempted-image-kills-vllm](x-a-preempted-image-kills-vllm.md): A rollout whose image was cached killed vLLM once its cache was full
- [x-a-rendered-image-kills-vllm](x-a-rendered-image-kills-vllm.md): A rendered chat with an image killed vLLM at `/generate`
- [x-doctor-and-etcd-s-room](x-doctor-and-etcd-s-room.md): `doctor` passed a disk on which `publish` had no room
- [x-if-changed-after-an-uncertain-commit](x-if-changed-after-an-uncertain-commit.md): `if_changed` confirmed weights that the fleet had left
- [x-later-host-ready-beside-a-dead-engine](x-later-host-ready-beside-a-dead-engine.md): A later host said `serving` while its replica's engine was dead
- [x-marks-under-a-retired-key](x-marks-under-a-retired-key.md): A rotation could leave the bucket's marks under the retired key
- [x-member-waits-for-itself](x-member-waits-for-itself.md): A member that was listed by a name in place of its address waited for itself
- [x-permit-beside-a-hung-disk](x-permit-beside-a-hung-disk.md): Beside a member with a hung disk, a restart stopped the log, and `accept-loss` was ignored
- [x-real-log-erased](x-real-log-erased.md): `run` erased the real log to join an empty one
- [x-replicas-publish-half-of-the-experts](x-replicas-publish-half-of-the-experts.md): Ranks that were each other's replicas published half of the experts
- [x-restore-with-a-machine-off](x-restore-with-a-machine-off.md): Under `run`, `restore` could not work with one machine off
- [x-logits-changed-unseen](x-logits-changed-unseen.md): Ordinary ways to change the logits passed the trial (in part open)
- [x-a-subclass-as-architecture](x-a-subclass-as-architecture.md): The callback named a subclass that vLLM can't start
- [x-a-child-s-writes-were-lost](x-a-child-s-writes-were-lost.md): A forked child lost writes to its tensors
- [x-another-cluster-s-rollouts](x-another-cluster-s-rollouts.md): `Workers` took rollouts from another cluster's worker
- [x-fsdp1-s-buffers](x-fsdp1-s-buffers.md): FSDP1 with BF16 buffers was refused only at its second publish
- [x-a-trial-changed-the-gradients](x-a-trial-changed-the-gradients.md): The trial of a trainer's code wrote to its real records
- [x-a-temperature-that-came-later](x-a-temperature-that-came-later.md): A temperature that came later, or only in training, was published
- [x-the-twin-refused-sound-models](x-the-twin-refused-sound-models.md): The trial refused sound models
- [x-six-more-ways-to-change-logits](x-six-more-ways-to-change-logits.md): Six more ways to change the logits passed the trial
- [x-a-publish-rewound-random-numbers](x-a-publish-rewound-random-numbers.md): A publish rewound other threads' random numbers
- [x-a-publish-undid-other-threads](x-a-publish-undid-other-threads.md): A publish undid what another thread of the trainer wrote
- [x-a-child-kept-a-deleted-buffer](x-a-child-kept-a-deleted-buffer.md): A forked child kept a deleted buffer's memory
- [x-a-fork-inside-a-pin](x-a-fork-inside-a-pin.md): A child that was forked inside a pin read later versions
- [x-outages-added-up](x-outages-added-up.md): A rollout that kept gaining tokens ended its batch
- [x-a-second-failure-ends-a-batch](x-a-second-failure-ends-a-batch.md): A long rollout's second failure ended its batch
- [x-rollouts-drawn-again](x-rollouts-drawn-again.md): A rollout that started again favoured short replies
- [x-sglang-refused-models](x-sglang-refused-models.md): SGLang was refused for OLMo 3, for dynamic rotary scaling, and for Llama in FP8 (K99)
- [x-trl-s-loss-off-policy](x-trl-s-loss-off-policy.md): Nothing corrected TRL's loss for FP8 or unpublished steps (K22)
- [x-wait-and-a-rollback-s-version](x-wait-and-a-rollback-s-version.md): `wait` didn't count the copies of every version that must stay
- [k37-k7-k33-what-relays-remember](k37-k7-k33-what-relays-remember.md): Relays forgot goodbyes, and workers that fell far behind (K37, K7, K33)
- [t42-a-slow-relay-s-pieces](t42-a-slow-relay-s-pieces.md): T42, a sibling counted on what a slow relay held
- [t43-slow-stores-lifted-the-cap](t43-slow-stores-lifted-the-cap.md): T43, slow stores lifted the link's cap
- [t44-cold-region](t44-cold-region.md): T44, a cold region's link idled, and one frozen worker held a piece up
- [h46-a-keyframe-inside-a-keep](h46-a-keyframe-inside-a-keep.md): The bucket kept a released keyframe inside a keep's chain (H46)
- [h46-a-wait-after-a-restore](h46-a-wait-after-a-restore.md): A worker's wait that began just after a restore might not end (H46, J40)
- [x-new-worker-that-cannot-start](x-new-worker-that-cannot-start.md): `status` was OK while every new worker crashed at its start
- [x-no-goodbye-for-a-failing-worker](x-no-goodbye-for-a-failing-worker.md): A failing worker that was stopped for good blocked every `wait`
- [j34-a-pipeline-s-port](j34-a-pipeline-s-port.md): J34 (H46), another process could take a pipeline's port while vLLM started
- [k15-rot-in-an-engine](k15-rot-in-an-engine.md): K15 (W48), rot in an engine's own copy was never seen
- [w45-more-setups-compared](w45-more-setups-compared.md): W45, many setups were never compared with transformers
- [w45-the-other-rows](w45-the-other-rows.md): W45, the other rows of the review
- [h22-pins-during-a-skip](h22-pins-during-a-skip.md): H22, a worker refused pins while its engine skipped a version (partly fixed)
- [k42-one-certificate](k42-one-certificate.md): K42, workers share one certificate (partly fixed)
- [k86-an-adapter-that-cannot-be-added](k86-an-adapter-that-cannot-be-added.md): K86 (H45), an adapter that vLLM can't add to its base failed only as it loaded
- [t45-waves](t45-waves.md): T45, the second wave of restarts misses its 30 s (open)
- [x-a-tensor-that-no-part-takes](x-a-tensor-that-no-part-takes.md): A replica refuses at once for a tensor that no part takes (a limit)
- [x-mamba-2-dies-of-a-long-prompt](x-mamba-2-dies-of-a-long-prompt.md): On a CPU, one long prompt killed vLLM for a Mamba-2 model
- [x-vllm-gives-a-barred-token](x-vllm-gives-a-barred-token.md): vLLM gave a token that the request had barred
- [k80-a-dropped-sharded-publisher](k80-a-dropped-sharded-publisher.md): A sharded publisher that was dropped logged an unexpected error (K80)
- [x-a-name-was-taken-for-an-identity](x-a-name-was-taken-for-an-identity.md): a reader attached to the worker of another cluster of the same name
- [j7-a-short-request-runs-again](j7-a-short-request-runs-again.md): J7, a request that only seemed short is drawn again, which favours short replies
- [t40-cut-chats-lose-their-tokens](t40-cut-chats-lose-their-tokens.md): T40, cut chats with `top_logprobs` lost their tokens
- [t47-a-model-split-in-several-ways](t47-a-model-split-in-several-ways.md): T47, a relay sent over 4 copies if its region split the model in several ways
- [f15-outdated-scripts](f15-outdated-scripts.md): F15, eight old scripts no longer ran
- [x-keyframe-beyond-the-head](x-keyframe-beyond-the-head.md): A state with a keyframe beyond its head raised a bare `ValueError`
- [k43-a-hostile-store](k43-a-hostile-store.md): K43, one hostile store, or etcd, can lie about the head (open)
- [x-manifest-among-snapshot-pieces](x-manifest-among-snapshot-pieces.md): An announcement could make the scheduler raise KeyError
- [t42-relays-that-swap-their-speeds](t42-relays-that-swap-their-speeds.md): T42, a relay that had recovered left the link to one that crawled (narrowed)
- [x-hedged-reads-left-connections](x-hedged-reads-left-connections.md): A hedged read left idle connections over the link
- [x-vllm-reloads-with-amx](x-vllm-reloads-with-amx.md): With AMX, vLLM couldn't reload DeepSeek, and died at Phi's first token
- [x-a-hung-disk-s-late-exit](x-a-hung-disk-s-late-exit.md): A store or relay with a hung disk exited 2 s late
- [x-kubernetes-restarts-a-waiting-member](x-kubernetes-restarts-a-waiting-member.md): Kubernetes would restart a member of etcd that waited for another
- [x-only-the-bucket-has-it](x-only-the-bucket-has-it.md): A region couldn't export a version that only the bucket had
- [w33-a-start-in-a-split-region](w33-a-start-in-a-split-region.md): W33, hosts that started in a split region formed two replicas
- [w33-a-woken-first-host](w33-a-woken-first-host.md): W33, a first host that woke from a pause gave pins after its replica had moved on
- [w43-a-pin-s-path](w43-a-pin-s-path.md): W43, a pin's path showed a later version to another process, or after the block
- [x-a-burst-of-pieces](x-a-burst-of-pieces.md): A burst of pieces could take a worker past its limit on memory (K76)
- [x-a-file-that-is-cut-short](x-a-file-that-is-cut-short.md): A buffer's file that is cut short kills its readers (open)
- [x-a-later-host-looks-healthy](x-a-later-host-looks-healthy.md): A load balancer could not tell that a pipeline's later host takes no rollouts
- [x-sigterm-as-a-worker-starts](x-sigterm-as-a-worker-starts.md): A worker that got SIGTERM as it started left its predecessor's buffers
- [x-what-a-drain-cannot-give](x-what-a-drain-cannot-give.md): Two things that a drain can't give (limits)
- [k33-silent-workers-forgotten](k33-silent-workers-forgotten.md): `status` forgot a silent worker once every relay had lost its disk (K33)
- [k7-a-relay-s-times](k7-a-relay-s-times.md): `log` and `explain` left out a relay's workers (K7)
- [x-a-backup-taken-for-the-data](x-a-backup-taken-for-the-data.md): A change of unit took a backup for the store's data
- [x-restore-after-a-backup](x-restore-after-a-backup.md): `restore` reused numbers after all servers came back from a backup
- [x-restore-as-the-stores-start](x-restore-as-the-stores-start.md): `restore` gave up on stores that were starting
- [x-one-store-of-another-log](x-one-store-of-another-log.md): One store with another log's data stopped publishing
- [x-fenced-between-repeats](x-fenced-between-repeats.md): A trainer that was fenced between the repeats of a resume was told to publish again
- [x-wait-for-a-closed-trainer](x-wait-for-a-closed-trainer.md): `wait` waited for a trainer that had closed
- [x-restore-under-a-retired-key](x-restore-under-a-retired-key.md): `restore` took versions under a retired key for lost
- [x-an-old-log-s-gaps](x-an-old-log-s-gaps.md): After an upgrade, versions were taken for numbers that a restore had skipped
- [x-restored-from-an-old-copy](x-restored-from-an-old-copy.md): Stores followed a log that was restored from an old copy of their data, and deleted its later versions
- [x-published-on-an-old-copy](x-published-on-an-old-copy.md): Stores followed a log that had been published on from an old copy, and deleted their own head
- [x-run-exits-unannounced](x-run-exits-unannounced.md): `wait` passed a restart whose `run` exited at once
- [j35-a-job-that-a-task-submits](j35-a-job-that-a-task-submits.md): A Slurm job that a task submitted took itself for a rank (J35)
- [k12-a-wrapper-with-an-image](k12-a-wrapper-with-an-image.md): A wrapper that needs an image was not judged (K12)
- [k19-unusual-names](k19-unusual-names.md): One rank's file passed for the model if its layers had unusual names (K19)
- [k78-killed-before-its-goodbye](k78-killed-before-its-goodbye.md): Slurm killed a preempted worker before its goodbye (K78)
- [k79-two-jobs-one-port](k79-two-jobs-one-port.md): Two Slurm jobs on a node got the same port (K79)
- [w37-layers-edited-by-hand](w37-layers-edited-by-hand.md): Layers held other settings than the version's config.json (W37)
- [w39-a-compiled-loss](w39-a-compiled-loss.md): The callback rounded a head that a compiled loss computes in FP32 (W39)
- [w41-a-new-process](w41-a-new-process.md): A restarted trainer with arrays got rollouts of the run that it abandoned (K11)
- [x-if-changed-ends-the-repeats](x-if-changed-ends-the-repeats.md): `if_changed` ended a resume's repeats
- [x-trl-after-an-outage](x-trl-after-an-outage.md): TRL took an older step's rollouts for its own after an outage (K22)
- [h33-new-room-went-to-deltas](h33-new-room-went-to-deltas.md): The room that an operator made went to deltas, and never to the keyframe (H33, K60, J31)
- [j10-cut-copies-and-narrowed-parameters](j10-cut-copies-and-narrowed-parameters.md): J10, vLLM's load could drop or round part of a tensor unseen
- [j12-apertus-in-fp32](j12-apertus-in-fp32.md): J12, Apertus was off by 1e-3 in FP32
- [j6-gemma-3-on-amx](j6-gemma-3-on-amx.md): J6, SGLang's path for AMX dropped Gemma 3's rotary scaling
- [k23-names-of-unquantised-layers](k23-names-of-unquantised-layers.md): K23, engines took unquantised layers for FP8
- [k24-short-blocks-in-transformers](k24-short-blocks-in-transformers.md): K24, transformers alone misreads short blocks of FP8 (open)
- [k26-the-self-check-saw-no-image](k26-the-self-check-saw-no-image.md): K26, the self-check passed a reload that was wrong only for images
- [x-long-context-scaling](x-long-context-scaling.md): Ministral 3 and Llama 4 were another policy in a long context
- [x-sliding-windows](x-sliding-windows.md): Three sliding windows were not the trainer's
- [x-vllm-fp8-failures](x-vllm-fp8-failures.md): In FP8, vLLM couldn't load Mistral 3, and with AMX died of Qwen2
- [x-workers-draw-the-same-samples](x-workers-draw-the-same-samples.md): Every worker's vLLM drew the same samples
- [x-a-first-host-that-died-long-ago](x-a-first-host-that-died-long-ago.md): A first host that was replaced long ago kept its replica out while a relay was down
- [j9-one-logprob-across-versions](j9-one-logprob-across-versions.md): J9, one BF16 logprob was off by 0.27 across versions (not reproduced)
- [f-fuzzed-subscriber-hears-no-piece](f-fuzzed-subscriber-hears-no-piece.md): A fuzzed subscriber heard no piece from a worker
- [k50-k57-shared-users-and-keys](k50-k57-shared-users-and-keys.md): K50 and K57, roles under one `run`, and floods (open)
- [k56-a-stalled-upload](k56-a-stalled-upload.md): K56, a stalled upload kept its bytes beyond a store's limit
- [x-the-monitor-s-health](x-the-monitor-s-health.md): The monitor answered `/healthz` and `/readyz` without credentials
- [f16-what-no-campaign-covered](f16-what-no-campaign-covered.md): F16, no campaign covered `run`, `keep`, evals or `Workers` (narrowed)
- [x-retire-on-an-empty-log](x-retire-on-an-empty-log.md): `rotate retire` dropped the versions' key if the log was missing too
- [x-sglang-ignores-a-seed](x-sglang-ignores-a-seed.md): SGLang ignored a request's seed
- [x-three-leads-about-stores](x-three-leads-about-stores.md): Three leads about the stores (open)
- [x-two-races-in-tests](x-two-races-in-tests.md): Two tests that raced with the node they watched
- [x-sglang-s-options](x-sglang-s-options.md): Three options meant something else on SGLang
- [x-long-steps-and-frozen-ranks](x-long-steps-and-frozen-ranks.md): vLLM's long steps were taken for hangs, and two kinds of freeze were told late
- [x-gaps-in-trusting-a-key-again](x-gaps-in-trusting-a-key-again.md): Four gaps in retiring a key, and in trusting it again
- [x-the-page-s-traffic](x-the-page-s-traffic.md): The monitor's page made an idle link busy
- [x-tests-for-known-issues](x-tests-for-known-issues.md): Five known issues that had no test (open)
- [x-ok-beside-a-lost-log](x-ok-beside-a-lost-log.md): `status` and `wait` passed beside a lost log, though a worker reported it
- [x-wait-and-an-empty-relay](x-wait-and-an-empty-relay.md): `wait` returned while a replaced relay held none of the head
- [x-three-leads-about-stores](x-three-leads-about-stores.md): Three leads about the stores
- [x-the-self-check-missed-later-steps](x-the-self-check-missed-later-steps.md): The self-check passed an engine that was wrong only after the prompt
- [x-the-order-of-top-p](x-the-order-of-top-p.md): `top_p` beside `top_k` or `min_p` kept other tokens than the trainer's
- [x-a-restart-undid-a-forget](x-a-restart-undid-a-forget.md): A relay's restart undid `forget`
- [x-a-retired-shared-key-came-back](x-a-retired-shared-key-came-back.md): The next rotation brought the workers' retired shared key back
- [x-retracted-at-a-cut](x-retracted-at-a-cut.md): SGLang dropped the tokens of a request that it had retracted, at a swap
- [x-a-signal-counted-twice](x-a-signal-counted-twice.md): A signal could count twice, and cut a drain short
- [x-penalties-a-step-late](x-penalties-a-step-late.md): SGLang's penalties counted each token a step late
- [x-sound-experts-refused](x-sound-experts-refused.md): The self-check refuses a sound model with experts, now and then (open)
- [x-a-goodbye-from-another-port](x-a-goodbye-from-another-port.md): A second `run` on another port ended a first host's lease
- [x-a-lagging-store-refuses-a-restore](x-a-lagging-store-refuses-a-restore.md): A store that was behind refuses the log restored from its own branch
- [x-a-smaller-model-killed-a-child](x-a-smaller-model-killed-a-child.md): A smaller model killed a forked child
- [x-the-trial-s-stand-ins](x-the-trial-s-stand-ins.md): The trial's stand-ins hid temperatures, and refused sound code
- [x-a-slow-nic-filled-with-copies](x-a-slow-nic-filled-with-copies.md): A worker's slow NIC filled with second copies
- [x-two-keyframes-after-a-cut](x-two-keyframes-after-a-cut.md): Two keyframes crossed after a cut
- [x-a-shared-loader](x-a-shared-loader.md): A loader's one connection was shared by processes and threads
