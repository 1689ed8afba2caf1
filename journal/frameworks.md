# verl, Miles and NeMo RL, each through its own hooks

## The problem

Labs that train large models use these frameworks. Our verl backend only carried weights to engines inside verl's Ray cluster, so a far fleet could not make its rollouts, and nothing tagged them. Miles and NeMo RL had no way in.

All three hand over a stream, so one `Sender` publishes for them. The harder part is rollouts. A framework asks for them one at a time, in other processes than those that publish.

## Which version a rollout must have

| Option | Verdict |
|---|---|
| Any version that a worker admits | It may be 3 behind. verl judges staleness by the step at which it sent a prompt, so its threshold would silently be 3 too loose. |
| Pass each version's number from the ranks to the rollout process | verl could do that through an actor. Miles passes on only its own count, so each framework would need its own channel. |
| Read the log's head after each request comes | **Chosen.** It needs no hook. Requests that come within 20 ms share a read, at a store in the trainer's region. |

That is right only if the framework waits for the commit, so the three layers take no snapshot. The stream is coded while it is gathered, so that wait is mostly the gather's.
Returning after a snapshot would need each request to wait for a label instead, and a failed publish would then show only as a timeout. We did not build that.

`Workers.generate` opens its connections and asks the relays anew for each call. For one call for each rollout that is too much, and no call would know the others' load. `Fleet` keeps one set for each event loop.

## verl

A trainer subclass was the first design, but verl's checkpoint manager fails with no replicas, so the subclass would have replaced the very code that it should use. A registered rollout replica leaves verl's trainer, manager, router and client as they are.

verl's asynchronous client keeps one step for each reply, and drops any other field. Giving it a rollout's oldest step would have made `max_global_steps` wrong. So each step's tokens go back as a reply that says "aborted", and the client asks for the rest, a second later.

verl and Miles both expect logprobs from after the temperature, and our workers give them from before. An importance weight would then be wrong with no error, so that setting is refused.

`tests/verl/test_fleet.py` runs 20 versions with a restart, in CI.

## Miles

Miles pushes buckets, and a publisher pulls. `begin_sync` is given an iterator, but using it means telling Miles that the round was skipped, and its FSDP actor then doesn't count the version. So a thread turns the pushes into a stream.

Miles logs a rollout's exception and draws again, for ever if the fault is the job's. So our refusals become its `NonRetryableError`.
The only hook that gets both sides' logprobs is its importance sampling, and that is not told the samples' versions. So by default only the first microbatch after a start is compared.

Miles always asks for `no_stop_trim`, which only SGLang knows, and we first dropped it. Its rewards then read a reply without the stop string, such as `</answer>`, and without the end token.
Asking the worker to keep them would make a cut rollout resume slowly, so the layer now decodes the token ids with Miles' own tokenizer.

We ran it once from source, before that change, at 9c14f88a. Two FSDP2 ranks published 12 versions of a tiny Qwen2, and two new ranks went back to step 9 and published 8 more. The worker had the transformers engine.
After each update the served bits equalled the trainer's, and every sample had that step and that version's number. A last run with logits scaled by 1.5 raised `LogprobMismatch`.

- **Miles' own code:** its argument parser, `WeightUpdater`, the FSDP iterator, `InferenceController`, the data source, the rollout function and `policy_loss_function`.
- **Stubbed:** the device, which was the CPU; the router's address and its list of engines; and its training loop, with its Ray actors. The second run had an iterator of ours, which gave each tensor to one rank as Megatron's does.
- **Changed:** the iterator's gathers were made synchronous. One try had died of a corrupt heap, and asynchronous gathers over gloo in torch 2.13 did the same in a script with none of our code.
- **Not run:** Megatron, a pipeline, routing replay and its asynchronous driver.

## NeMo RL

Its engine gets no version number. Counting refits on both sides would load old weights silently after one refit that only the sender saw. But with `release_after_refit`, NeMo RL calls `prepare` before each refit, and gives every rank's result to both sides. That carries a label, so the setting is required.

We ran it once from source, at d8a3a32d, on Ray. Two ranks made 12 refits, and after a restart of all actors 8 more. The receiving side's bits equalled the trainer's each time.

- **NeMo RL's own code:** its reading of the configuration, `CheckpointEngineWeightSynchronizer`, and the mixins of its Megatron policy and its vLLM worker.
- **Stubbed:** its worker groups, Megatron's export, vLLM's loading, CUDA's memory size, streams and NVTX, and the modules `nemo.lens`, `pynvml` and `nemo_rl.config.validation`. It needs Python 3.13, so on 3.11 we also gave `typing` five newer names.

[Its page](../docs/nemo-rl.md#what-nemo-rl-lacks) says why it gets no rollouts from a far fleet.

## A mode that only loads

A program that copies each version into its own engine was invisible: `status` showed the worker's buffer, however old the engine's copy was. It now keeps a connection to the worker, and says there what it serves.
The worker judges that version by the same rule as its own, so the program needs no lease of its own. We first counted dead programs, each to be replaced by the next to connect. A program that connected again before its old connection had closed then left the host stale for good, so only the last one's death counts.
