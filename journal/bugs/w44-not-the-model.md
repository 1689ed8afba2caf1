# What was published was not the model (W44)

One rank's file under an ordinary name (K19), an index without one of its shards (J13), a wrapper that changes the logits (K12), and a model that lacks layers (J8) were all published. Found by earlier independent tests, and a review of the known issues.

**Cause.** Only names were judged.

**Fix.** A file is refused if its attention and its feed-forward layers are both narrower than `config.json` says by one factor, or it has only a share of the experts. An index must list each shard of its series that lies beside it. A copy of each wrapper is called around a stand-in that gives known logits. Refusing every wrapper with a forward pass would refuse value heads. A single rank's model must have the parameters of a blank one of its configuration, which refused none of 234 architectures.

**Still open,** each with an expected failure. These were reasoned about, and no fix was built.

| Row | Why |
|---|---|
| K8, K9, K13 | A finished save of that very mixture, or of the base alone, leaves the same bytes and times. Any refusal would refuse that too. `--hash` tells them apart. |
| K12 | A wrapper that gives only a loss, or takes more than token ids, shows no logits. |
| K18 | The ranks send just what sound ones would. A count of optimizers' steps differs among sound ranks that have different optimizers. |
| K21 | BF16 has no value between the old weight and the next. Merging into FP32 unasked would double the version. |

K19 also stays for a file with no `config.json`, or with other names than Llama's.

**Test.** The last tests of `tests/storage/test_checkpoint.py` and of `tests/engines/test_policy.py`.

**Cost.** A blank model is built once for each configuration, and a wrapper's forward pass is called once. Not measured.
