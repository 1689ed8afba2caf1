# Carrying the configuration and tokenizer

**Problem.** An engine needs a few small files beside the weights, and a host that gets them some
other way can get the wrong ones. They must be signed, outlive the version that brought them, and
reach a joiner. A tokenizer is about 10 MB, which is several times a small model's delta.

| Option | |
|---|---|
| In the manifest | Every manifest would carry them, or only the one that changed them, which retention then deletes. |
| A new kind of object, named by the manifest | Stores, repair, retention, relays, peers and restore would each have to learn of it. |
| Ordinary `U8` tensors | No new code on the way. But the hash would depend on the tokenizer, so `weightrelay hash` of the safetensors file would disagree with the tag, and a strict loader refuses a buffer with tensors that it doesn't know. |
| **Tensors on the way, and files at both ends** | Chosen. |

The first three were weighed and not built.

The files are the layout's last tensors, so the weights keep their chunk numbers and places. Nothing
between the publisher and the worker's builder changed. The hash and the safetensors header take
`layout.weights`. The log names the manifest by its checksum, which covers the files' chunk hashes, so
they are as well proven as the weights. What is given up: two versions with one hash may have different
tokenizers, and only the number tells them apart.

**In the worker**, each file is its own mapping in a folder beside the buffer, with a link to the
buffer as `model.safetensors`. Chunks are decoded straight into it. So there is no copying at a swap,
and the bytes that an engine opens are the ones that are hashed and scrubbed. They couldn't trail the
weights in the buffer's file, since safetensors wants its tensors to cover the file exactly.

**Cost.** Five files of 8.7 MB (a made-up vocabulary) beside the same 270 MB of weights each time, on
a local cluster with one worker: a throwaway script, on 2 cores of a 32-core Xeon at a load of 50 to 80.

| Version | Pieces and manifest, bytes | From `publish` to serving, s |
|---|---|---|
| without files | 41,869 | 1.6, 1.6 |
| files first come | 5,364,478 | 2.7 |
| files unchanged | 42,993 | 1.9, 1.5, 1.4, 1.8 |
| `config.json` changes its size | 42,991 to 42,996 | 2.3, 3.0, 2.4 |

**The weak spot** is that last row. A file's size is part of the layout, and a new layout means a new
buffer and no staging ahead, which at 140 GB will cost far more than a second. So of a folder we take
a list of known names, and leave `trainer_state.json`, which grows with each step. If files turn out
to change often, a buffer could keep its weights' mapping when only they differ.
