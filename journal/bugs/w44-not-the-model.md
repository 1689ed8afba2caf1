# What was published was not the model (W44)

One rank's file under an ordinary name (K19), an index without one of its shards (J13), a wrapper that changes the logits (K12), and a model that lacks layers (J8) were all published. Found by earlier independent tests, and a review of the known issues.

**Cause.** Only names were judged.

**Fix.** A file is refused if its attention and its feed-forward layers are both narrower than `config.json` says by one factor, or it has only a share of the experts. An index must list each shard of its series that lies beside it. A copy of each wrapper is called around a stand-in that gives known logits. Refusing every wrapper with a forward pass would refuse value heads. A single rank's model must have the parameters of a blank one of its configuration, which refused none of 234 architectures.

| Later case | Fix |
|---|---|
| A wrapper gives only a loss, or takes a batch (K12) | What it passes to a softmax or a cross-entropy counts as its logits. It is also tried on a batch that has ids under any name, and may call the backbone and the head apart. |
| A subclass, a hook or a patched head changes the logits (an independent test) | Such code is tried in the same way, and compared with the model's class in transformers. |
| A second independent test found more kinds of hook, a patched `forward`, and that a wrapper which calls the head was judged without the model's own cap or scale | Partials, callable objects, hooks that work in place or come before the head, and a patched `forward` are tried too. What the head gives is put through the model's class. A hook that only keeps statistics is not called, and one sees its layer out of training. |
| The trial refused `(p + 1e-10).log()`, and left its logits in the trainer's lists (the same test) | A flat tail of negligible chances doesn't count. The copy has lists and random numbers of its own. |
| A model lacks layers under several ranks (J8) | Each rank's offer names what it lacks, and rank 0 refuses what all lack. |
| One rank's file has other names than Llama's, or is a pipeline's stage (K19) | The names of GPT-2, NeoX, OPT, Falcon, Mamba and their kin count too, and so do missing layers. |
| A merge into BF16 delivered 8% of a small update (K21) | A merge goes out in FP32, unless `dtype` or `quantize` is given. That doubles the version, and makes a delta [39 MB where it was 143 kB](../lora.md). Dithering would keep the update only on average, under noise that is larger than it. |
| A merge differed on Jamba and LongCat-Flash | They read a layer's weight and never call it, so its LoRA does nothing. A blank model's forward pass shows such layers, and they are not merged. That pass ends at LongCat's first experts, so what it shows of one block goes for the others. |

[A wrapper that needs an image](k12-a-wrapper-with-an-image.md) and [a file with unusual names](k19-unusual-names.md) have their own pages.

## What no fix can tell

Each row has two runs that give us the very same input, and need different answers. No evidence can part them: not birth times, inodes or an earlier version.

| Row | Must be refused | Must be published | Why they are the same |
|---|---|---|---|
| K8 | A copy is killed after the last shards and the index. | The first shards hold frozen layers, and `rsync -c` has finished. | Both make the same writes at the same times. The sources differ only in files that were never sent. |
| K9 | A writer dies half way through a file. | `rsync --inplace` has finished, and the second half is frozen. | The same. A death closes a file as `close` does. |
| K13 | A copy has brought the base, and not yet the adapter. | A copy of the base's own folder has finished. | The same. Saving an adapter changes no file of the base. |
| K19 | One rank's file has no `config.json` or telling name. | A narrower model has those values. | They are the same bytes. |
| K18 | Rank 1 skipped a call, and gives step 2's rows as step 1. | Its rows had those values at step 1. | Every rank makes the same calls. Counting torch's optimizer steps doesn't help: a pipeline's stage may rightly skip one, and other frameworks have none. |
| K21 | verl rounded the sum to BF16. | A fully trained model has those values. | We get the same tensors, and no adapter's configuration. The rest of the sum never reaches us. |

`--hash` gives the missing evidence for the first four.

A review proposed fixes for three of them. Each refuses the sound run of its row, and also misses a bad one:

| Row | Proposal | It misses |
|---|---|---|
| K8 | Refuse if some shards equal a kept version's. | An older checkpoint that was never published. |
| K9 | Refuse a file that was written again in place, as every `cp` over one does. | A writer that dies in a new file whose size it has set. |
| K18 | Compare the ranks' counts of optimizer steps. | Arrays, and optimizers that are not torch's. |

We made K8's two folders with `cp`. They had the same bytes, and the same order of births, inodes, ctimes and mtimes.

K18 needs ranks that train apart. A rank stays in its call until all have come, so one that shares a collective with it can't finish another step meanwhile.

**Test.** The last tests of `tests/storage/test_checkpoint.py` and of `tests/engines/test_policy.py` and `test_lora.py`.

**Cost.** A blank model is built once for each configuration, and a wrapper's forward pass is called once. Not measured.
