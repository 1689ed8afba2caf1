# The journal

One page for each decision: the problem, the options with their numbers, the choice, and what went
wrong. A page tells what was true when it was written. [The documents](../docs/architecture.md) tell what
is true now, and [words](words.md) translates the older pages' words and paths.

**The codec**

- [research](research.md): published work, and a study of real updates
- [synth](synth.md): synthetic weights that are as hard to compress as real ones
- [uneven](uneven.md): mixed dtypes, and concentrated and dense changes, in every workload
- [planes](planes.md): the first codec
- [classes](classes.md): coding by the base's exponent, which replaced it for most deltas
- [choosing](choosing.md): which coding a chunk gets
- [keyframes](keyframes.md): coding with no base
- [threads](threads.md): many threads, and the GIL

**Publishing, and keeping it safe**

- [log](log.md): the log as one record in etcd
- [last-store](last-store.md): when one store may vouch for the log alone
- [ranks](ranks.md): many ranks and one commit, and a publish that doesn't block
- [trainers](trainers.md): taking weights as trainers have them
- [files](files.md): carrying the configuration and tokenizer
- [disks](disks.md): sharing a small disk between publishing and compaction
- [bucket](bucket.md): a bucket behind the stores
- [security](security.md): what a relay or worker in the wrong hands can do

**Getting it there**

- [streaming](streaming.md): from the sum of the stages to the slowest
- [pieces](pieces.md): cutting a delta by its coded size
- [once-over-the-link](once-over-the-link.md): two relays, one crossing
- [link](link.md): filling a long link, and sharing it
- [backlog](backlog.md): what a region has missed, in the order in which its workers build
- [intake](intake.md): TLS on more than one core
- [transport](transport.md): uvloop and plain `ssl`, in place of patches to other projects and a congestion window
- [folding](folding.md): making keyframes in the region, or sending them
- [fanout](fanout.md): how a version spreads among workers
- [mesh](mesh.md): one way to get a piece, in place of the striped trees
- [mesh-simulation](mesh-simulation.md): the mesh with joiners, catch-up, faults and the link, simulated
- [seats](seats.md): a worker that both relays have seated
- [copies](copies.md): four ways in which a relay came to send more than its share

**Serving**

- [pins](pins.md): two buffers, long rollouts, and 30 seconds
- [buffers](buffers.md): allocating and freeing them without a stall, in room for only two
- [gateway](gateway.md): what becomes of running rollouts at a swap
- [vllm](vllm.md), and the other [engines](engines.md): loading them so that a tag can't be wrong
- [example](example.md): online RL on a small real model

**Running it**

- [status](status.md): how the fleet reports on itself
- [metrics](metrics.md): metrics, alerts and logs
- [page](page.md): the monitor's page
- [deploy](deploy.md): joining, stopping and checking a host
- [operations](operations.md): what the drills measured, and what they broke
- [mistakes](mistakes.md): one mistaken publish must not reach every engine
- [first-use](first-use.md): the README followed to the letter, and each stumble

**Measuring it**

- [launcher](launcher.md): a cluster on one machine, and [shaping](shaping.md) its links
- [baseline](baseline.md): the first working system, which later figures are compared with
- [peers](peers.md): other systems, and where each second went
- [slice](slice.md): the whole path at full speed, and what it says of 140 GB
- [fleet900](fleet900.md): 900 workers on one machine
- [separate-machines](separate-machines.md): real machines, and real power cuts
- [trees-measured](trees-measured.md): every figure of the fan-out that the mesh replaced
- [cost-of-correctness](cost-of-correctness.md): what the fixes of the bugs below cost in time
- [soak](soak.md): whether anything grows over 500 versions

**Trying to break it**

- [checker](checker.md): holding recorded histories to the promises
- [faults](faults.md): the campaign, on real processes
- [audit](audit.md): every promise checked from outside, run by run
- [failover](failover.md): one node failing in mid-transfer
- [simulation](simulation.md): seeded faults on virtual time
- [supervision](supervision.md): one address that ended a region, and why no message can now
- [bugs](bugs.md): each one found, with its cause and its fix
- [simplifying](simplifying.md): what a reading of the whole tree found, and what went
- [unlanded](unlanded.md): work that never passed CI, and the bugs that it found

**Bugs, one page each**

- [bug-f1-cut-off-at-start](bug-f1-cut-off-at-start.md): F1, a new worker that is cut off said that nothing was published
- [bug-f2-old-key](bug-f2-old-key.md): F2, a publish after the switch was signed with the old key
- [bug-f3-f6-races-in-tests](bug-f3-f6-races-in-tests.md): F3, F5 and F6, tests that raced or asked too little
- [bug-f7-slow-vllm-start](bug-f7-slow-vllm-start.md): F7, a restarted vLLM that missed its 90 s
- [bug-h1-restore-fails](bug-h1-restore-fails.md): H1, `restore` failed beside a full or slow store, and a worker waited for ever after it
- [bug-h2-full-of-what-nobody-needs](bug-h2-full-of-what-nobody-needs.md): H2, publishing stopped on disks full of what nobody needed
- [bug-h3-hung-store-disk](bug-h3-hung-store-disk.md): H3, one store's hung disk stopped export and the trainer
- [bug-h3-workers-disk](bug-h3-workers-disk.md): H3, a hung disk kept a worker from every swap
- [bug-h4-bad-config](bug-h4-bad-config.md): H4, one configuration stopped every vLLM
- [bug-h4-tied-head](bug-h4-tied-head.md): H4, LoRA on a tied head
- [bug-h5-retired-key](bug-h5-retired-key.md): H5, a worker could not start after a rotation
- [bug-h6-rot-during-load](bug-h6-rot-during-load.md): H6, rot during an engine's load deadlocked the worker
- [bug-h7-file-changes-size](bug-h7-file-changes-size.md): H7, a worker never joined while a small file kept changing size
- [bug-h8-paused-reader](bug-h8-paused-reader.md): H8, a paused reader kept a restarted worker from serving
- [bug-h9-one-rank-hangs-the-others](bug-h9-one-rank-hangs-the-others.md): H9, one rank hung the others
- [bug-h10-forks](bug-h10-forks.md): H10, a forked child kept the publisher's port and memory, and hung in its calls
- [bug-h11-close](bug-h11-close.md): H11, `close` hung a racing `publish`, and dropped the last version at exit
- [bug-h12-generation-config](bug-h12-generation-config.md): H12, the callback stopped a run over its generation settings
- [bug-h12-refused-command-fences](bug-h12-refused-command-fences.md): H12, a refused `publish` command fenced off the trainer
- [bug-h13-model-of-no-bytes](bug-h13-model-of-no-bytes.md): H13, a model of no bytes was compacted for ever
- [bug-h14-bare-errors](bug-h14-bare-errors.md): H14, a missing name and bare errors under FSDP2
- [bug-h15-left-open](bug-h15-left-open.md): H15, seven things that the journal had left open
- [bug-l1-lost-commit](bug-l1-lost-commit.md): L1, `publish` returned although its commit was lost
- [bug-l2-empty-disk](bug-l2-empty-disk.md): L2, an empty store or member of etcd counted at once
- [bug-l3-failed-read](bug-l3-failed-read.md): L3, one failed read deleted the last copy
- [bug-l4-empty-witness](bug-l4-empty-witness.md): L4, `restore` took an empty store for a witness
- [bug-l5-silence-taken-for-loss](bug-l5-silence-taken-for-loss.md): L5, a short outage made the trainer send a keyframe
- [bug-l6-rollback-without-room](bug-l6-rollback-without-room.md): L6, a rollback released the version that it was reading
- [bug-l7-bucket-mark](bug-l7-bucket-mark.md): L7, `publish` returned before the bucket had its mark
- [bug-l8-false-mark](bug-l8-false-mark.md): L8, a false mark in the bucket chose what was restored
- [bug-l9-restore-deletes-older-chain](bug-l9-restore-deletes-older-chain.md): L9, `restore` deleted the older chain
- [bug-l10-t9-unasked-keyframe](bug-l10-t9-unasked-keyframe.md): L10 and T9, keyframes for a compaction that seemed stalled
- [bug-l11-wait](bug-l11-wait.md): L11, `wait` took the unknown for well
- [bug-l12-what-is-a-copy](bug-l12-what-is-a-copy.md): L12, files that counted as copies and were not
- [bug-l13-diff-overwrites-input](bug-l13-diff-overwrites-input.md): L13, `diff` wrote over a shard of its input
- [bug-l14-four-stores](bug-l14-four-stores.md): L14, four stores were accepted
- [bug-l15-bucket-and-restore](bug-l15-bucket-and-restore.md): L15, four gaps with a bucket
- [bug-l16-rotten-history](bug-l16-rotten-history.md): L16, a restarted store lost a rotten history
- [bug-s1-one-message](bug-s1-one-message.md): S1, one message froze a store or a relay
- [bug-s2-announcements](bug-s2-announcements.md): S2, announcements and standing requests filled a node's memory
- [bug-s3-pending-versions](bug-s3-pending-versions.md): S3, a relay believed its sibling's pending versions
- [bug-s4-costly-body](bug-s4-costly-body.md): S4, one request body froze a worker and took a gigabyte
- [bug-s5-long-prompt](bug-s5-long-prompt.md): S5, one long prompt stopped the transformers engine
- [bug-s5-requests-to-servers](bug-s5-requests-to-servers.md): S5, one request killed SGLang, or had vLLM killed
- [bug-s6-many-joins](bug-s6-many-joins.md): S6, a worker that joined many times starved its region
- [bug-s7-python-code-published](bug-s7-python-code-published.md): S7, a folder's Python code reached the workers
- [bug-s8-roles](bug-s8-roles.md): S8, a worker reached nodes that it has no business with
- [bug-t2-woken-relay](bug-t2-woken-relay.md): T2, a woken relay whose sibling failed sent old deltas ahead of the new one
- [bug-t4-restarted-relay](bug-t4-restarted-relay.md): T4, a restarted relay owned pieces that it did not fetch
- [bug-t5-lingering-relay](bug-t5-lingering-relay.md): T5 in part, a link's round trip excused a sibling that lingers
- [bug-t6-stall-at-a-time](bug-t6-stall-at-a-time.md): T6, a region caught up, and relays repaired their files, a stall at a time
- [bug-t7-full-drain](bug-t7-full-drain.md): T7, a full drain before a slow load missed the 30 s
- [bug-t8-short-lease](bug-t8-short-lease.md): T8, a frozen relay outlasted a short lease
- [bug-w1-two-writers](bug-w1-two-writers.md): W1, a failed attempt's bits were served under its retry's tag
- [bug-w2-old-hashes](bug-w2-old-hashes.md): W2, a version was activated on hashes that were seconds old
- [bug-w3-step-back](bug-w3-step-back.md): W3, a worker went back when etcd lost one commit
- [bug-w4-pin-then-gateway](bug-w4-pin-then-gateway.md): W4, a client of both `attach` and the gateway saw the version go back
- [bug-w5-engines-round](bug-w5-engines-round.md): W5, engines that rounded the weights
- [bug-w6-sglang-old-config](bug-w6-sglang-old-config.md): W6, SGLang's old configuration under a new tag
- [bug-w7-hole-at-a-swap](bug-w7-hole-at-a-swap.md): W7, with a stop string a swap cut a hole in a rollout's text
- [bug-w8-shards-taken-for-replicas](bug-w8-shards-taken-for-replicas.md): W8, half of a tensor-parallel model
- [bug-w9-checkpoint-saved-again](bug-w9-checkpoint-saved-again.md): W9, a checkpoint that was being saved again was published as a mixture
- [bug-w10-freed-tensors](bug-w10-freed-tensors.md): W10, a tensor whose memory was freed
- [bug-w11-rounded-tensors](bug-w11-rounded-tensors.md): W11, scales and FP32 layers that were rounded
- [bug-w12-published-names](bug-w12-published-names.md): W12, names under FSDP2, and replicated layers
- [bug-w13-last-step-label](bug-w13-last-step-label.md): W13, the last weights under another step
- [bug-w14-rotten-header](bug-w14-rotten-header.md): W14, a reader kept a rotten header's tensors after the repair
- [bug-w15-another-cluster-s-history](bug-w15-another-cluster-s-history.md): W15, `log` and `explain` answered for another cluster
- [bug-w16-last-store-fooled](bug-w16-last-store-fooled.md): W16, an old disk or a proxy fooled the last store
- [bug-x-bodies-of-no-length](bug-x-bodies-of-no-length.md): the 33rd tiny request with no Content-Length was refused
- [bug-x-byte-fallback](bug-x-byte-fallback.md): the transformers engine garbled characters that are spelled in bytes
- [bug-x-closed-between-reads](bug-x-closed-between-reads.md): a store that was stopping logged an unexpected error
- [bug-x-diverging-run](bug-x-diverging-run.md): a few large deltas released every good version
- [bug-x-engine-writes](bug-x-engine-writes.md): a model's own code wrote into the verified buffer
- [bug-x-export-overtaken](bug-x-export-overtaken.md): an export of the head failed if a keyframe released its chain
- [bug-x-frozen-bucket-stop](bug-x-frozen-bucket-stop.md): a frozen bucket kept a store from stopping
- [bug-x-fsdp1](bug-x-fsdp1.md): FSDP1 published tied weights twice
- [bug-x-listed-and-joined](bug-x-listed-and-joined.md): a fleet installed as documented was at risk for ever
- [bug-x-lost-image](bug-x-lost-image.md): a rollout went on after a swap without its image
- [bug-x-minimum-on-rollout](bug-x-minimum-on-rollout.md): `/rollout` ignored `X-Min-Weights-Version`
- [bug-x-neighbours-in-a-batch](bug-x-neighbours-in-a-batch.md): in the transformers engine, a rollout's logprobs depended on its neighbours
- [bug-x-no-tokenizer](bug-x-no-tokenizer.md): a version without a tokenizer was served with an empty one
- [bug-x-old-shards](bug-x-old-shards.md): a folder's old shards were published in place of its new weights
- [bug-x-raised-lease](bug-x-raised-lease.md): raising `lease_s` made workers refuse
- [bug-x-reasoning-as-answer](bug-x-reasoning-as-answer.md): a swap turned a rollout's reasoning into its answer
- [bug-x-region-alert](bug-x-region-alert.md): no critical alert for a region of joined workers that was cut off
- [bug-x-relays-foreign-folder](bug-x-relays-foreign-folder.md): a relay took another cluster's data for its own
- [bug-x-relays-hung-disk](bug-x-relays-hung-disk.md): one relay's hung disk made its region stale
- [bug-x-relays-power-cut](bug-x-relays-power-cut.md): after a power cut no worker of the region started again
- [bug-x-rotation-crosses-again](bug-x-rotation-crosses-again.md): a rotation made a version cross the link again
- [bug-x-router-logits](bug-x-router-logits.md): the transformers engine aborted every batch of a model with `output_router_logits`
- [bug-x-sglang-chat-logprobs](bug-x-sglang-chat-logprobs.md): a chat through SGLang lacked logprobs
- [bug-x-sglang-images](bug-x-sglang-images.md): SGLang answered from an older version's image embeddings
- [bug-x-sglang-tied-head](bug-x-sglang-tied-head.md): SGLang refused the checkpoint that it was started on
- [bug-x-smaller-store](bug-x-smaller-store.md): a store with a smaller disk filled up with the kept keyframes
- [bug-x-unwritable-store](bug-x-unwritable-store.md): `status` said OK while disks took no write
- [bug-x-vllm-reloads](bug-x-vllm-reloads.md): vLLM kept Mamba's random convolutions, and never loaded Phi-2 or gpt-oss
- [bug-x-wait-and-the-bucket](bug-x-wait-and-the-bucket.md): `wait` ignored a store that couldn't use the bucket
- [bug-b17-small-tensors](bug-b17-small-tensors.md): B17, a delta of many small tensors
- [bug-x-bad-vouchers](bug-x-bad-vouchers.md): copies deleted on the word of a rotting or a full store
- [bug-h17-h18-unequal-stores](bug-h17-h18-unequal-stores.md): H17 and H18, a small store stayed behind or refused a rollback
- [bug-x-sglang-choices](bug-x-sglang-choices.md): a cut unfinished SGLang's finished choices, and its last chunk was dropped
- [bug-x-files-left-behind](bug-x-files-left-behind.md): named chat templates and `hf_quant_config.json` were not published
- [bug-x-final-message-of-parts](bug-x-final-message-of-parts.md): `segments.chat` raised TypeError
- [bug-d44-older-nodes](bug-d44-older-nodes.md): D44, older stores ignored the log's new fields
- [bug-t15-compaction-announced](bug-t15-compaction-announced.md): T15, a compaction's announcements filled the link's allowance
- [bug-x-false-confirmation](bug-x-false-confirmation.md): a store's unsigned word stopped the publisher
- [bug-h15-quota](bug-h15-quota.md): H15, compaction restarted for ever under a quota
- [bug-x-read-only-accounts](bug-x-read-only-accounts.md): failed deletions were counted as freed
- [bug-f6-h16-stalls](bug-f6-h16-stalls.md): F6 and H16, a stalled `status`, a split vote and a traceback
- [bug-t16-slow-compaction](bug-t16-slow-compaction.md): T16, a relay that compacted slowly lost its keyframe
- [bug-t12-peers-trickle](bug-t12-peers-trickle.md): T12, a new worker whose peers all trickled
- [bug-t17-joining-at-a-compaction](bug-t17-joining-at-a-compaction.md): T17, refuted: no peer had the pieces that a relay sent
- [bug-t10-starved-workers](bug-t10-starved-workers.md): T10, impossible: a relay sends over 4 copies to workers that are short of CPU
- [bug-x-restore-without-witness](bug-x-restore-without-witness.md): three more ways in which a restore lost versions or reused numbers
- [bug-x-stray-etcd](bug-x-stray-etcd.md): an etcd that never joined counted as a member
- [bug-x-slow-store-reads](bug-x-slow-store-reads.md): one slow store held up a restarted trainer
- [bug-x-unseen-outages](bug-x-unseen-outages.md): `status` and the alerts missed five troubles
- [bug-x-slow-etcd-leader](bug-x-slow-etcd-leader.md): the stores swamped a slow leader of etcd
- [bug-x-sglang-chat-as-completion](bug-x-sglang-chat-as-completion.md): a chat through SGLang lost its settings at a swap, and changed with logprobs
- [bug-x-vllm-int8](bug-x-vllm-int8.md): vLLM answered garbage for an INT8 model
- [bug-h15-vllm](bug-h15-vllm.md): H15, a hung vLLM seemed ready, and a killed one leaked
- [bug-t3-dense-deltas](bug-t3-dense-deltas.md): T3, short queues, and shares that can be taken over
- [bug-t1-parted-relays](bug-t1-parted-relays.md): T1 and T20, relays hear of each other through the stores
- [bug-t14-swamped-relays](bug-t14-swamped-relays.md): T14 and T12, pieces crossed twice for no worker
- [bug-x-slow-store](bug-x-slow-store.md): one slow store made a whole region late
- [bug-x-outer-caches](bug-x-outer-caches.md): vLLM answered from an older version's cache in a connector
- [bug-x-vllm-dies-in-a-load](bug-x-vllm-dies-in-a-load.md): a vLLM that died in a load was not replaced for 600 s
- [bug-x-malformed-tool-call](bug-x-malformed-tool-call.md): a malformed tool call vanished from vLLM's reply
- [bug-x-roberta-positions](bug-x-roberta-positions.md): the transformers engine gave RoBERTa wrong positions
- [bug-t19-keyframe-after-a-cut](bug-t19-keyframe-after-a-cut.md): T19, relays waited for each other while making a keyframe
- [bug-t11-full-size](bug-t11-full-size.md): T11, open: at 140 GB a returning worker is late
- [bug-s9-huge-pending-version](bug-s9-huge-pending-version.md): S9, a pending version that was claimed to be huge
- [bug-h15-container-limit](bug-h15-container-limit.md): H15, a container's memory limit
- [bug-x-callback-ranks-disagree](bug-x-callback-ranks-disagree.md): the callback's ranks disagreed about an uncertain version
- [bug-x-peft-names](bug-x-peft-names.md): mixed LoRA and LLaMA-Adapter under PEFT's names
- [bug-x-slow-relay](bug-x-slow-relay.md): one slow relay made its region late
- [bug-x-wait-before-tethers](bug-x-wait-before-tethers.md): `wait` returned before a restarted store could stand alone
- [bug-x-busy-vllm](bug-x-busy-vllm.md): a busy vLLM was taken for dead
- [bug-t13-frozen-relay](bug-t13-frozen-relay.md): T13, in part: a frozen relay made a dense delta late
- [bug-t21-cold-region](bug-t21-cold-region.md): T21, a region that started with nothing was late
- [bug-x-neighbours-top-logprobs](bug-x-neighbours-top-logprobs.md): one request to vLLM falsified the others' top logprobs
- [bug-t22-very-slow-link](bug-t22-very-slow-link.md): T22, deltas crossed a very slow link twice
- [bug-x-slow-engine](bug-x-slow-engine.md): an engine that is slow to load missed the 30 s
- [bug-t11-added-tensor](bug-t11-added-tensor.md): T11, a new layout freed and allocated both buffers
- [bug-x-vllm-frozen-load](bug-x-vllm-frozen-load.md): a vLLM that froze in a load was waited for 600 s
- [bug-x-vllm-echo](bug-x-vllm-echo.md): an echo lacked `prompt_logprobs`, and a cut one counted no tokens
- [bug-x-sglang-meta-info](bug-x-sglang-meta-info.md): two options of SGLang's chats were refused or ignored
- [bug-x-empty-frames](bug-x-empty-frames.md): empty frames froze relays and stores
- [bug-x-unasked-replies](bug-x-unasked-replies.md): a relay's replies to nothing filled its workers' memory
- [bug-x-interrupted-accept-loss](bug-x-interrupted-accept-loss.md): after an interrupted `--accept-loss`, a plain `restore` dropped versions
- [bug-x-quadratic-address](bug-x-quadratic-address.md): one relay's report froze the monitor
- [bug-x-sglang-tool-calls](bug-x-sglang-tool-calls.md): a call that the model never made
- [bug-x-continuation-options](bug-x-continuation-options.md): options that mean something else after a cut
- [bug-x-vllm-warm-up](bug-x-vllm-warm-up.md): a sound model was never served
- [bug-x-sglang-dead-ends](bug-x-sglang-dead-ends.md): a grammar killed SGLang, and W21
- [bug-x-cancelled-submit](bug-x-cancelled-submit.md): a cancelled `submit` could still commit
- [bug-x-conjugate-views](bug-x-conjugate-views.md): a conjugate view was dropped as a tied weight
- [bug-x-tensor-as-file](bug-x-tensor-as-file.md): a tensor could pass for a small file
- [bug-x-vllm-dead-rank](bug-x-vllm-dead-rank.md): one of two ranks died, and the worker stayed ready
- [bug-x-small-losses](bug-x-small-losses.md): routed experts, a count of tokens, and two ways to publish the wrong LoRA
- [bug-x-copy-lost-before-commit](bug-x-copy-lost-before-commit.md): `publish` returned with one copy
- [bug-x-etcd-procedures](bug-x-etcd-procedures.md): an old member undid a restore, and a replacement couldn't be run again
- [bug-x-region-not-starting](bug-x-region-not-starting.md): no critical alert for a region that never got started
- [bug-x-operators-leads](bug-x-operators-leads.md): an old key after `retire`'s check, and what `wait` overlooked
- [bug-h15-starved-stores](bug-h15-starved-stores.md): H15, a store that was short of CPU was given handshakes to do
- [bug-x-split-region-limit](bug-x-split-region-limit.md): a split region took twice its link limit
- [bug-t25-slow-store](bug-t25-slow-store.md): T25, three cases of the link that held only with some seeds
- [bug-t26-dense-successor](bug-t26-dense-successor.md): T26, a small version waited for the dense one after it
- [bug-t27-keyframe-overtakes](bug-t27-keyframe-overtakes.md): T27, a keyframe makes the delta before it late (open)
- [bug-x-vllm-stop-and-reasoning](bug-x-vllm-stop-and-reasoning.md): a stop string moved vLLM's reasoning into the answer
- [bug-x-vllm-dead-ends](bug-x-vllm-dead-ends.md): a grammar's dead end on vLLM passed for a cut
- [bug-x-sglang-grammar-and-reasoning](bug-x-sglang-grammar-and-reasoning.md): with token ids, a chat with a grammar skipped its reasoning
- [bug-x-sglang-streamed-logprobs](bug-x-sglang-streamed-logprobs.md): a streamed chat with logprobs was a 503, and ids ran ahead of logprobs
- [bug-x-kept-files](bug-x-kept-files.md): `keep_files` published no files when the head's manifest was out of reach
- [bug-x-lost-keyframe](bug-x-lost-keyframe.md): a keyframe that every store had lost was never made again
- [bug-x-partial-keyframe](bug-x-partial-keyframe.md): an abandoned keyframe without its first piece stayed on the disk
- [bug-x-wait-after-a-relay](bug-x-wait-after-a-relay.md): `wait` missed the workers of a relay that had just stopped
- [bug-x-invented-history](bug-x-invented-history.md): a lying relay could crowd the true versions out of the history
- [bug-x-relay-reserves-room](bug-x-relay-reserves-room.md): a relay could take up a store's room with one request
- [bug-x-hanging-dns](bug-x-hanging-dns.md): two peers whose names hung in DNS kept a worker from reaching its relays
- [bug-x-stuck-worker-alert](bug-x-stuck-worker-alert.md): one stuck worker kept the alert for slow versions from firing
- [bug-x-goodbye-to-a-frozen-relay](bug-x-goodbye-to-a-frozen-relay.md): a worker that stopped while its relay was frozen was later shown as not answering
- [bug-x-monitors-bucket](bug-x-monitors-bucket.md): after a move from a bucket, two critical alerts fired for good
- [changed-formats](changed-formats.md): formats, messages, settings and commands that the fixes changed
- [faults-at-900](faults-at-900.md): 900 workers on one machine, under faults
- [bug-x-emptied-store](bug-x-emptied-store.md): a store whose files were deleted while it ran stayed full
- [bug-x-three-timeouts](bug-x-three-timeouts.md): beside a full store and a dead one, `publish` raised only after three timeouts
- [bug-x-full-and-dead-alert](bug-x-full-and-dead-alert.md): no critical alert fired with one store down and another full
- [bug-h20-forgotten-worker](bug-h20-forgotten-worker.md): H20, a running worker that was cut off was forgotten after 15 minutes
- [bug-h21-emptied-shared-memory](bug-h21-emptied-shared-memory.md): H21, a worker whose shared memory was emptied refused every pin; a pin or an engine could silently lack a deleted file
- [bug-x-keys-that-do-not-load](bug-x-keys-that-do-not-load.md): a rotation cut off a node that could not load its new keys
- [bug-t29-rot-beside-empty-relays](bug-t29-rot-beside-empty-relays.md): T29, beside emptied relays, a worker's rot is repaired over the link
- [bug-x-tensors-without-values](bug-x-tensors-without-values.md): a `None` was left out of a version, and lazy zeros were published as garbage
- [bug-x-restore-ignores-prepared](bug-x-restore-ignores-prepared.md): `restore` dropped or refused a version that a signed mark showed prepared
- [bug-x-unsigned-marks-restore](bug-x-unsigned-marks-restore.md): with no signed mark of the head, `restore` passed over it
- [bug-x-closed-socket](bug-x-closed-socket.md): a peer that left tripped an "unexpected error" in a relay
- [bug-x-sglang-nan-logits](bug-x-sglang-nan-logits.md): W18, SGLang sampled at random from logits that were NaN (in part open)
- [bug-x-vllm-defaults](bug-x-vllm-defaults.md): vLLM normalised images with random numbers, and kept a cache's random scales
- [bug-x-vllm-split-character](bug-x-vllm-split-character.md): after a cut inside a character, vLLM repeated the prompt, and stopped on it
- [bug-x-transformers-split-run](bug-x-transformers-split-run.md): a cut in a run of split characters lost whole ones
- [bug-x-vllm-request-options](bug-x-vllm-request-options.md): `top_k` killed a vLLM that speculates on a CPU, `vllm_xargs` gave a 503, and `prompt_embeds` were not counted
- [bug-x-vllm-seed-on-a-cpu](bug-x-vllm-seed-on-a-cpu.md): a request with a seed killed vLLM on a CPU
- [bug-t30-reads-on-a-full-link](bug-t30-reads-on-a-full-link.md): T30, reads of the head are too slow on a full link (open)
- [bug-x-interrupted-at-the-start](bug-x-interrupted-at-the-start.md): an interrupted publish committed a mixture of steps, or hung the publisher
- [bug-x-first-version-s-lease](bug-x-first-version-s-lease.md): a worker judged the first version by its own longer lease
- [bug-x-deleted-mark](bug-x-deleted-mark.md): a running store did not write its deleted high-water mark again
- [bug-x-falsely-full](bug-x-falsely-full.md): a store with room took itself for full, and deleted its older chain
- [bug-w20-sglang-split-character](bug-w20-sglang-split-character.md): W20, a cut on SGLang dropped whole characters before a split one, and its stream repeats some (in part open)
- [bug-h24-forked-child-s-exit](bug-h24-forked-child-s-exit.md): H24, a forked child that ends by `sys.exit` crashes (open)
