# One rank's file passed for the model if its layers had unusual names (K19)

Half of an RWKV was read as the whole. Found by a review of the known issues.

**Cause.** Only matrices with listed names were compared with `config.json`.

**Fix.** Under other names, the widths that occur are compared. A file is a share if it lacks the feed-forward and the attention width, and has both divided by one number. It is a stage if it has too few layers. A size that the configuration has under any name is taken for a true one.

The first try refused ALBERT, MobileBERT and SqueezeBERT. The second took whole attention for a cut feed-forward layer, so an independent test had a mixture of experts refused. This one refuses none of 516 architectures, built from transformers' defaults. Of their 165 language models, it finds 92 with every matrix halved, where the names found 68, and 123 with half of the layers, where they found 68.

**Where the widths can't tell,** and transformers is installed, the model is built without weights. A file is a share if one axis of a tensor, or a list of layers or experts, has at most two thirds of its length. Such a publish of files pays once for importing transformers.

That left open those whose configuration gives no width, and a share whose feed-forward layer is just as wide as the whole attention, as a quarter of RWKV's is.
Both guesses were later replaced by [a rule that needs a proof](../whole-checkpoints.md).
