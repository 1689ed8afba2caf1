# The version is the policy that the trainer computes with

A hash shows that a worker has what was published. It can't show that the right thing was published. Tiny
models gave five ways to publish something else with no error, all under default settings. Everything here ran on a CPU, with transformers 5.19.

## Which module

A module with a policy and a value head went out under the names `policy.model...`, beside the inner model's `config.json`.
The tensors and the configuration each had a rule of their own. Now `publisher/torch/policy.py` has the only one.

| Option | Verdict |
|---|---|
| The first transformers model inside | It takes a reference model that happens to be declared first. |
| The one that has trainable parameters | A frozen model beside it may still be added to the logits. |
| Leave out any head with one output | A learned temperature has that shape too. |
| **One model, and every other tensor named as a critic's or the like, or else refuse** | It refuses some sound wrappers, which then name their policy. |

The first three were rejected by those examples, and not built. No rule can see a wrapper that changes logits without
a tensor of its own. The state dict is asked of the policy and not of its wrapper, since TRL's old value-head class overrides `state_dict` to
hide a prefix. Under FSDP it is asked of the sharded module around it.

## Which conversions

transformers reverses every conversion that loaded a model. For a dequantised gpt-oss that gave two tensors named
`gate_up_proj$` and `down_proj$` for all layers. `save_pretrained` does the same, so it is no reference.

Dropping each conversion that has a quantizer's step is not enough. FP8 and compressed-tensors put their step *into* the
conversion that fuses experts, which must still be reversed. So each conversion that was used is traced to the architecture's
own, and that one is reversed. This also stops undoing a trainer's `key_mapping`.

The result is checked on tensors without values: no element twice, none missing, no change in place, and no pattern left in a name. Of the 266
causal and image-text entries of the auto classes, 234 could be built from their defaults on the meta device, and the rule and the check refused none.

One conversion passes that check and is still not reversed: Qwen3-VL's experts are transposed only if their shape is not the model's, which
on the way back it always is. vLLM 0.32 transposes them regardless (read, not run), so we turn them back ourselves. If one is square, transformers would
read that wrongly, so then all stay as they are in memory.

**A wrong guess:** that a dequantised model is a plain one. compressed-tensors leaves its scales on the layers, and goes on rounding
activations. Without `dequantize` it unpacks itself at the first forward pass, and keeps its quantizer and its `quantization_config`.

## Which dtype

The callback rounded FP32 to BF16 whatever the trainer did. It now casts as the trainer's mixed precision does, and
otherwise not at all. Refusing to choose was the other option, but the exact weights are a right answer. They cost dense deltas, which the publish warns of.

## A new step

If a rank skips a call, only `step` shows it. Refusing the last committed step outright would refuse a retry after
`Uncertain`, where rank 0 has committed and another rank doesn't know. So a step may come again if the hash is the same, since a mixture's would differ.
That is known only after coding, so a refusal costs an upload. A step that changes only now and then, such as an epoch, is refused at its second call.

## A resumed trainer

A trainer that was killed at step 6 and resumed from step 3 got its next rollouts from step 6. Waiting for the first commit is
enough only for clients that ask for a minimum version, since a worker may serve 3 behind.

| Option | Verdict |
|---|---|
| The trainer waits until each worker reports the version | One slow worker holds training, and a frozen one wakes and serves the old run. |
| A floor in the log, under which workers refuse | Sound, if the trainer then waits out a lease. But it changes the log's format, and breaks the promise that a worker 3 behind serves. |
| **Publish the same weights until the abandoned ones are more than 3 behind** | It rests on the freshness rule alone, which holds under every fault that is tested. |

Only the last was built. It costs up to 3 empty deltas, each a pass over the weights, and 3 of the versions that are kept. The commits take 15 s at the default lease, as the floor's
wait would. It looks back over 3 manifests and not only at the head, so that a trainer that dies between its repeats finishes them at its next start.
At first `begins_run` was the only way to ask for this, since a call is expected to make one version. The section on the independent try says why steps now ask for it too.

## Copies from a device

A host tensor may be the target of a copy that a device has not made yet, and nothing in the tensor says so. So a publish waits for
the current device and each one on which the process has held memory. Waiting for all would make a context on every GPU of the machine.
This is tested with a fake of `torch.accelerator`, and has not run on a GPU.

## Rounded rotary frequencies

`model.to(torch.bfloat16)` rounds `inv_freq`, which no checkpoint holds, so the trainer and every engine differ by up to 5 radians at position 4,096. We could
publish the frequencies (each engine builds its own tables, so each would need a patch), mend the trainer's model (a publish must not change it), or refuse. We refuse a
buffer that is in 16 bits. At first we did not also refuse one that was cast back to FP32: that idiom mostly makes test models with BF16 values, and we thought that telling it needs the exact
frequencies of each kind of rotary layer. That was wrong. A true frequency is a root of the base, so it fills FP32's mantissa unless it is a power of two, and a table whose other
values all fit in 16 bits was rounded. It is now refused too. The cost is that `.bfloat16().float()` no longer makes a test model: round only the parameters.

## What an independent try found

The reference was the live model's logits against those of the published tensors, loaded by transformers, all on a CPU with tiny models.

**These held.** About 190 architectures of transformers 5.19, built anew, and loaded inside a wrapper. Mixtral, gpt-oss and Qwen3-VL-MoE (square experts too) on 3 ranks of FSDP2 and of DDP,
through real stores and `export`. Dequantised bitsandbytes, MXFP4 and FP8 models. TRL's SFT, DPO and RLOO trainers. FP4 with any strides. A handler's `close` at random moments.
75 more were skipped, as no tiny model of them could be made and run. Youtu, ShieldGemma2 and a double-quantised NF4 model after a forward pass on a CPU do differ,
but by as much after their own `save_pretrained`.

**A resumed trainer still got the abandoned run.** A trainer was killed, and the relays were frozen while another resumed. A real worker then answered from the abandoned run in four cases of five:
a plain `publish`, a `submit`, `begins_run` without steps, and `begins_run` from a later checkpoint of another branch.

| Option | Verdict |
|---|---|
| Leave it to `begins_run` | The default gives a wrong answer, and `submit` and verl have no such option. |
| Repeat at every publisher's first call | Each `weightrelay publish` and each plain restart would take 4 versions and a lease. |
| **Repeat where the steps show it, and with `begins_run` unless the weights are the head's** | A trainer that gives no steps and no option is left uncovered, as nothing shows that it went back. |

The repeats moved from the caller's loop into rank 0's call, and are coded from the ranks' own copies. So `submit` still returns early, the trainer's tensors are read once, and the simulation runs the real loop.
The first try of that hung on two ranks: messages are matched by topic within a call, and the second version's were dropped as duplicates. It also took a version that no store has any more for an abandoned one,
and repeated the keyframe that replaces a lost chain. The cost is that steps which start again from 0 on a used cluster now take 4 versions, and so does a best model that is loaded at the end.
The simulation's tier `resumes` checks each admission against the newest run, and catches its three planted bugs at seeds 0, 4 and 40.

**The names chose the wrong model.** Beside `sft` or `old`, a policy called `actor_critic` or `policy_with_value` was taken for a critic, and the other model went out (logits off by 1.0 to 1.3).
A model's own `value_embeds` was dropped as a value head (0.77). A model with a compiled part raised `TypeError`. All three are fixed.

**Still open.** `model.to(torch.bfloat16)` rounds the rotary frequencies, by up to 5 radians at position 4,096, and no checkpoint holds them. A refusal would stop very many ordinary programs, so it is only documented.
A model that was changed by hand (a wrapped head, fewer layers, the old `spectral_norm`) goes out under names that its configuration doesn't have, and is left to the engine's check.
