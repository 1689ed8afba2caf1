# Whether some files are all of a model

**Problem.** An independent test published a folder that lacked the first and the last of its six shards, and so its embedding and head. One rank's file also passed for the
model where its widths were unusual ([K19](bugs/k19-unusual-names.md)). Both had the same cause: files passed unless a guess spoke against them. There were three such guesses,
by names, by widths, and by a blank transformers model with a threshold of two thirds. In the other direction, names and indexes refused folders that transformers loads, such as one
whose index lists a tied head.

**The rule.** The tensors must fill the model that `config.json` describes, and `publish` needs a proof of that or the user's word.

| Option | Result |
|---|---|
| Count the numbered shards | It catches the reported folder, but no missing tensor. Exporters also count from 0, or miscount. It stays as a sign, which transformers can overrule. |
| Require transformers | It brings torch onto every machine that publishes a folder. Not built. |
| Require `--whole` wherever transformers is missing | It refuses every ordinary folder there. Not built. |
| Trust files that look like `save_pretrained`'s | A rank can call that on its own state dict. Not built. |
| Use the engines' `integrations/fit.py` | It imitates the loader, and skips the shapes of FP8 weights. Not built. |
| Ask transformers' real loader, with tensors on the meta device (chosen where it is installed) | It passed all 249 architectures that we tried, built from their defaults. A small model takes 0.4 s and DeepSeek-V3's 45,395 tensors 9 s, after 6 s of imports. So the answers are cached. |
| Prove from the configuration that no kind of parallelism has cut the model (chosen elsewhere) | See below. |

**The proof without transformers.** We built 271 architectures from transformers' defaults, and cut each in up to seven ways: by tensor parallelism of 2, 4 and 8, FSDP, a pipeline,
expert parallelism, and by dropping what lies outside the layers.

| | Language models proved whole | With images | Encoder and decoder | Shares that passed |
|---|---|---|---|---|
| The first try, with one width for all layers | 119 of 164 | 49 of 73 | 10 of 34 | 0 of 1,687 |
| With sizes by layer, Mamba's width and two stacks | 139 of 164 | 55 of 73 | 28 of 34 | 0 of 1,687 |

The guesses had found 92 of 165 halved language models. The rest of the whole models need transformers or `--whole`: they have unusual names (RWKV, xLSTM), or a width that their code derives (LFM2).
Seven releases from the hub pass on both kinds of machine: SmolLM2, DistilGPT-2, T5, MiniLM, Whisper, DistilBERT and DINOv2.

The proof rules out sharding, and a tensor that only some layers lack. It can't know that a model should have a bias or a norm that no layer has, since only the architecture's code says so.
A worker's engine refuses such a version.

**Wrong guesses.**

- We first took a feed-forward matrix of half the configured width for certain evidence. That accused Moshi, RecurrentGemma, LongCat and Mamba 2. Now attention must be cut by the same factor, or `hash` and `diff` let it pass.
- We took any list with an entry for each layer to tell kinds of layers apart. In a model of two layers, a pair of limits then hid a missing matrix.
- `config.json` was read by a strict JSON parser. transformers 4 writes `Infinity` into Mamba's, and such a file was taken for no configuration, `transformers_weights` included.
- We discarded the loader's verdict for any `auto_map`, and trusted it for any unknown class. An independent test then published a DeepSeek with no experts, and was refused a reward model and three 4-bit formats.
  Now the verdict is discarded only if such a checkpoint has tensors for which the stock model has no place. The shapes also no longer prove a model that has no attention or no experts at all.

**Where we differ from transformers on purpose.** `tests/engines/test_folders.py` compares the verdict and the loaded weights with `from_pretrained`'s. These differences remain.

| Folder | transformers | Here | Why |
|---|---|---|---|
| `model.safetensors` beside an index of live shards | Loads the single file | Refused | A sharded save leaves the older single file, and vLLM loads the shards. |
| One tensor in two shards | Takes the later | Refused | The shards are of two saves or two ranks. |
| Only pickles | Loads them | Refused | They can run code. |
| Files out of a save's order | Loads them | Refused without `--hash` | [They may be a mixture](folders.md). |
| No `config.json`, or an index without `metadata` or with a byte order mark | Fails | Read | The weights are unambiguous, and no version carries the index. |
