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
- [fp8-deltas](fp8-deltas.md): FP8's changes, in a list for each band of exponents
- [choosing](choosing.md): which coding a chunk gets
- [keyframes](keyframes.md): coding with no base
- [sparse](sparse.md): a coding with no tables, for tiny tensors
- [threads](threads.md): many threads, and the GIL
- [kernel-speed](kernel-speed.md): a faster kernel, and one for arm64
- [fused-passes](fused-passes.md): one call for a piece, one trip to memory for a chunk, and a keyed check
- [patches](patches.md): proving a delta without writing it, the form of a patch, and the steps to one copy in a worker
- [one-copy](one-copy.md): a worker with one buffer and a patch, and what that costs
- [proof-speed](proof-speed.md): the base is checked in the proof's own pass, which visits only the changed words
- [pinned-standby](pinned-standby.md): a worker hashes a delta while pins keep it from its standby buffer
- [several-engines](several-engines.md): one worker for all the engines of a host, and verdicts that new hosts share
- [packs-and-patches-timed](packs-and-patches-timed.md): packs, patches, joins and streams on an idle machine
- [bundles](bundles.md): four answers in one step of rANS, and what else we tried with AVX2
- [hash-rounds](hash-rounds.md): BLAKE3 with its state in 16 registers

**Publishing, and keeping it safe**

- [log](log.md): the log as one record in etcd
- [hash-chain](hash-chain.md): proving that a log descends from the one that a store knew
- [last-store](last-store.md): when one store could vouch for the log alone
- [lone-store](lone-store.md): why it no longer may
- [failure-domains](failure-domains.md): stores that share a hypervisor
- [ranks](ranks.md): many ranks and one commit, and a publish that doesn't block
- [ranks-at-scale](ranks-at-scale.md): a sharded publisher at 140 GB
- [publisher-pass](publisher-pass.md): what a publisher on one core spends outside the kernel
- [contradictions](contradictions.md): where the documents contradicted each other
- [gpu](gpu.md): what is suspected of CUDA, on which nothing has run
- [many-tensors](many-tensors.md): a version that costs what changed
- [resume](resume.md): a trainer starts from its checkpoint
- [trainers](trainers.md): taking weights as trainers have them
- [streams](streams.md): coding tensors as they arrive, before their layout is known
- [frameworks](frameworks.md): verl, Miles and NeMo RL, each through its own hooks
- [snapshots](snapshots.md): a trainer that waits only for a copy
- [task-pages](task-pages.md): publishers that name each other, and rollouts for a trainer
- [lower-bounds](lower-bounds.md): what failed at the oldest releases that the package allowed
- [head-precision](head-precision.md): how the callback sees that a loss computes the head in FP32
- [unsaved-buffers](unsaved-buffers.md): how an edit of a buffer that no checkpoint holds is found
- [own-code](own-code.md): why a trainer's own code in a model needs its word, in place of a trial that ran it
- [policy](policy.md): which module is the policy, new steps from ranks, and a resumed trainer's rollouts
- [logprob-check](logprob-check.md): comparing the trainer's logprobs with the workers'
- [logprob-check-without-rollouts](logprob-check-without-rollouts.md): the same check under verl, and from the callback alone
- [lora](lora.md): an adapter beside its base, in place of a merge
- [fp8-quantizing](fp8-quantizing.md): FP8 made in two passes, with the same bits on any ranks
- [fp8-powers-of-two](fp8-powers-of-two.md): scales that an engine does not round again
- [whole-checkpoints](whole-checkpoints.md): whether some files are all of a model
- [folders](folders.md): which files are the model, and whether a copy is finished
- [files](files.md): carrying the configuration and tokenizer
- [keeping](keeping.md): holding one old version until it is let go
- [disks](disks.md): sharing a small disk between publishing and compaction
- [groups](groups.md): why there are three stores, at any size
- [bucket](bucket.md): a bucket behind the stores
- [bucket-latency](bucket-latency.md): stalled requests, rate limits on a key, and long listings
- [security](security.md): what a relay or worker in the wrong hands can do

**Getting it there**

- [streaming](streaming.md): from the sum of the stages to the slowest
- [commit-path](commit-path.md): each step from `publish` to the last swap, and why it stays or went
- [piece-cost](piece-cost.md): how much of a version's time is our plumbing, and how much the machine
- [last-piece](last-piece.md): what follows the last piece, and why threads stand idle
- [last-figures](last-figures.md): the last measurements, and why 900 workers got no tuning
- [packs-on-the-wire](packs-on-the-wire.md): many pieces in one reply, and a delta of 1 TB at its real size
- [packs](packs.md): the design for paying for each pack of pieces, and what its first two steps would gain
- [store-intake](store-intake.md): uploads and single reads, off the stores' event loops
- [pieces](pieces.md): cutting a delta by its coded size
- [ranges](ranges.md): pieces that end at layers and experts, and the bookkeeping of 1 TB
- [seals](seals.md): making the manifest where it is needed, so that nothing waits for it
- [once-over-the-link](once-over-the-link.md): two relays, one crossing
- [link](link.md): filling a long link, and sharing it
- [pacing](pacing.md): where the link's pace comes from
- [relays-by-the-pack](relays-by-the-pack.md): relays that read, check and write by the pack
- [relay-memory](relay-memory.md): relays that serve from memory and write behind
- [overlap](overlap.md): checks, snapshots and a first version that don't wait, and peers by part
- [terabyte](terabyte.md): one host's part of 1 TB, and what each piece costs the stores
- [terabyte-timed](terabyte-timed.md): where the time of a delta of 1 TB goes, and what was the test machine's
- [scheduler-cost](scheduler-cost.md): long, sparse bitmaps at 1 TB
- [backlog](backlog.md): what a region has missed, in the order in which its workers build
- [intake](intake.md): TLS on more than one core
- [transport](transport.md): uvloop and plain `ssl`, in place of patches to other projects and a congestion window
- [pump](pump.md): pieces move on native threads, over the OpenSSL inside `cryptography`
- [folding](folding.md): making keyframes in the region, or sending them
- [fanout](fanout.md): how a version spreads among workers
- [mesh](mesh.md): one way to get a piece, in place of the striped trees
- [cold-region](cold-region.md): a region whose relays and workers all start with nothing, and a crowd of new workers
- [mesh-simulation](mesh-simulation.md): the mesh with joiners, catch-up, faults and the link, simulated
- [seats](seats.md): a worker that both relays have seated
- [copies](copies.md): four ways in which a relay came to send more than its share

**Serving**

- [pins](pins.md): two buffers, long rollouts, and 30 seconds
- [worker-passes](worker-passes.md): a worker's two passes over memory, staging, and huge pages
- [whole-worker](whole-worker.md): where a whole worker's time goes, in a version, a restart and a join
- [start-from-what-you-have](start-from-what-you-have.md): restarting on old buffers
- [evals](evals.md): one old version, served or exported from a region's relays
- [start-from-a-checkpoint](start-from-a-checkpoint.md): `worker --from`, and the pieces that cross first
- [joins](joins.md): what a join and a restart cost, and starting the engine meanwhile
- [bulk-joins](bulk-joins.md): a join as a bulk copy on several connections, coded or raw
- [join-speed](join-speed.md): what limits a join on an idle machine, a wave of preemptions, and a cold region's last seconds
- [unreachable-workers](unreachable-workers.md): feeding workers that accept no inbound connection
- [buffers](buffers.md): allocating and freeing them without a stall, in room for only two
- [layout-while-joining](layout-while-joining.md): keeping what a worker has gathered when the layout changes
- [gateway](gateway.md): what becomes of running rollouts at a swap
- [parts](parts.md): a host that holds some of the tensors
- [replicas](replicas.md): hosts that swap together
- [stages](stages.md): one vLLM server across hosts
- [small-case](small-case.md): whether the first design for large models slowed small ones
- [vllm-settings](vllm-settings.md): accepting settings from a list, and noticing a second quantisation
- [vllm-host-limits](vllm-host-limits.md): a long TMPDIR, and a comparison that could kill its container
- [vllm](vllm.md), and the other [engines](engines.md): loading them so that a tag can't be wrong
- [across-versions](across-versions.md): pausing a rollout for a swap, and letting short requests into a drain
- [replies](replies.md): why the gateway stopped rebuilding replies, and how long a cut waits
- [routers](routers.md): stock routers, workers behind NAT, and a bound on the version that a router would drop
- [engine-fit](engine-fit.md): telling that an engine's model is the version
- [vllm-attached](vllm-attached.md): a vLLM that the user starts, its other routes, and new files
- [vllm-loads](vllm-loads.md): a rank's load against vLLM's own reload
- [vllm-patches](vllm-patches.md): how vLLM takes patches, its trial, and its pause through a real worker
- [sglang-patches](sglang-patches.md): how SGLang takes patches, and how its requests go on across versions
- [patch-maps](patch-maps.md): how a rank learns where its weights lie, and takes a patch in place of a load
- [patch-kernels](patch-kernels.md): native loops for staging, the exchange and the check
- [vllm-self-check](vllm-self-check.md): checking vLLM's reload against a fresh server
- [sglang](sglang.md): a probe tells what SGLang skips or rounds
- [sglang-reloads](sglang-reloads.md): loads that SGLang survives, in every quantized format, and the settings that it may have
- [host-limits](host-limits.md): the limit on open files, and counters that gVisor lacks
- [example](example.md): online RL on a small real model

**Running it**

- [status](status.md): how the fleet reports on itself
- [preemption](preemption.md): who may be missing, ranks under Slurm, and a worker beside vLLM's pod
- [silent-workers](silent-workers.md): remembering workers that fall silent, and hearsay
- [protocol-number](protocol-number.md): how two releases refuse each other
- [plan](plan.md): predicting a cluster's machines and time-to-fleet
- [metrics](metrics.md): metrics, alerts and logs
- [page](page.md): the monitor's page
- [one-command](one-command.md): a folder for each machine, `run`, and when a member of etcd may start
- [deploy](deploy.md): joining, stopping and checking a host
- [operations](operations.md): what the drills measured, and what they broke
- [kept-versions](kept-versions.md): a rollback's hold, the versions that it needs, and a slow compaction
- [mistakes](mistakes.md): one mistaken publish must not reach every engine
- [first-use](first-use.md): the README followed to the letter, and each stumble

**Measuring it**

- [launcher](launcher.md): a cluster on one machine, and [shaping](shaping.md) its links
- [baseline](baseline.md): the first working system, which later figures are compared with
- [peers](peers.md): other systems, and where each second went
- [slice](slice.md): the whole path at full speed, and what it says of 140 GB
- [fleet900](fleet900.md): 900 workers on one machine
- [separate-machines](separate-machines.md): real machines, and real power cuts
- [full-size](full-size.md): 141 GB on 89 machines, with groups of stores
- [three-stores](three-stores.md): 141 GB on 36 machines, with three stores and two relays
- [three-regions](three-regions.md): 141 GB on 64 machines, while stores, relays and hosts are destroyed and frozen
- [where-the-time-goes](where-the-time-goes.md): what each machine does in each phase of a delta of 141 GB, and why the last are last
- [lent-disks](lent-disks.md): a store's disk, striped over small machines
- [real-keyframe](real-keyframe.md): 94 GB through three stores, with a compaction and two replaced machines
- [tail](tail.md): 300 versions among losses, rival traffic, joins and faults, and why the slowest were slow
- [wave-on-machines](wave-on-machines.md): a third of 300 workers on their own machines is replaced at once
- [trees-measured](trees-measured.md): every figure of the fan-out that the mesh replaced
- [final-figures](final-figures.md): every run behind the newest figures, and how the projections were made
- [earlier-figures](earlier-figures.md): the figures of earlier code, and the details that the page of benchmarks leaves out
- [cost-of-correctness](cost-of-correctness.md): what the fixes of the bugs below cost in time
- [soak](soak.md): whether anything grows over 500 versions

**Trying to break it**

- [ci](ci.md): CI in lanes, on cores of their own
- [checker](checker.md): holding recorded histories to the promises
- [faults](faults.md): the campaign, on real processes
- [audit](audit.md): every promise checked from outside, run by run
- [failover](failover.md): one node failing in mid-transfer
- [simulation](simulation.md): seeded faults on virtual time
- [supervision](supervision.md): one address that ended a region, and why no message can now
- [bugs](bugs.md): each one found, with its cause and its fix
- [simplifying](simplifying.md): what a reading of the whole tree found, and what went
- [unlanded](unlanded.md): work that never passed CI, and the bugs that it found
- [changed-formats](changed-formats.md): formats, messages, settings and commands that the fixes changed
- [faults-at-900](faults-at-900.md): 900 workers on one machine, under faults
- [first-use](first-use.md): a try from the README alone, its verdict and its stumbles
- [upgrades-checked](upgrades-checked.md): the data and programs of four earlier releases under this one, and a run without root
- [the-manual](the-manual.md): what a model understood from four pages, and the sentences that misled it
- [final-checks](final-checks.md): the scripts that reproduce earlier bugs, each with its verdict

**Bugs**

[bugs/](bugs/README.md) has a page for each bug. [cost-of-the-fixes](cost-of-the-fixes.md) has what the fixes since 0.2.0 cost the main job.
