# W43: arrays that outlived a pin silently became other weights, or zeros

**Found by** a review of the documents, which had called it unfixable.

**How it showed.** A numpy array that was kept after its block turned into a later version. A model that was loaded with `assign=True` turned into zeros.

**Cause.** All pins shared one set of views of the worker's buffer, and nothing knew which a program still had.

**Fix.** Each view is made when it is asked for, and watched by a weak reference (`worker/views.py`). Before the pin is left, the pages under those that are alive are copied, and `mremap` puts the copy at the same addresses.
Slices and tensors made from them therefore keep their values too. A mapping with such copies serves only that version, and is dropped once they are. After that each copy is freed when its views have gone: at first one small tensor kept them all, as an independent test showed. Asking `weights.tensors` for one after the block raises `PinRevoked`.
If the copy would take over half of the free memory, leaving the block raises `NoSpace`.

| Other designs, judged on paper | Why not |
|---|---|
| Raise if a view outlives its pin | A loop's variable does that in a sound program. |
| Make the pages unreadable | The program dies. |
| Hold the pin until the views are gone, and copy only when it is revoked | A forgotten variable would delay each version by `drain_s`, and a paused reader can't copy. |

**What is left.** Arrays of a pin that was revoked may change, which `PinRevoked` says.

**Tests.** `test_arrays_that_outlive_their_pin_keep_their_values`, `test_a_model_that_was_assigned_a_pin_s_tensors_keeps_that_version`, `test_only_what_outlives_a_pin_is_copied_and_only_if_there_is_room`.

**Cost.** A program pays time and memory for each whole tensor of which it keeps anything, and maps the buffer afresh for each version. One that keeps nothing pays some microseconds for each tensor that it asks for.

## A mapping that the program made by itself

**Found by** an independent test of that fix. A model from `from_pretrained(weights.folder)` turned into a later version.

**Cause.** safetensors maps the file, and the model's tensors are views of that mapping. No weak reference of ours sees them.

**Fix.** A pin that has told its path looks, as it ends, in `/proc/self/maps` and `/proc/self/fd` (`worker/handles.py`). Each mapping of the buffer's files is replaced by a copy at the same addresses,
and the descriptor that Python keeps beside a mapping by one of a copy. That also frees the worker's memory, which such a program used to keep (K68).

Replacing a mapping is unsafe if its owner is about to unmap it, and the copy may not fit. So beside another pin that has the path, or without room, the reader *reserves* the buffer by a lock, until the last such mapping has gone.
So it does for a file that is merely open. At first those were replaced too, and an independent test saw a thread that was reading one get 589,824 bytes twice, since an offset can't be moved in one step. It also hit a pin that had opened the file just as another ended, so `path` now waits for that.
A worker never writes, shrinks or takes up a reserved buffer, also after a crash. It unlinks it and makes another.

| Other designs, judged on paper | Why not |
|---|---|
| Only reserve | Shared memory has room for two buffers. A program that kept a mapping until its next pin would leave the worker too far behind to grant that pin. |
| `MADV_POPULATE_WRITE`, which can't race | It copies only private, writable mappings, and the kernel drops those copies when the file shrinks. |
| The worker asks the kernel who has the file, by a lease | Its own engine and every idle reader have it too. |

**What was left.** Another process that was given the path was not seen, nor was a file that is first opened after the block. [A later fix](w43-a-pin-s-path.md) closed both, and moved the reservation to the worker.
A thread outside any pin that unmaps the file just as the pin ends is noticed by a last look before the replacement. Linux has no call that does both, so some microseconds remain.

**Tests.** `tests/cluster/test_handles.py`, and `test_a_model_that_was_assigned_a_pin_s_tensors_keeps_that_version[True]`.

**Cost.** A program that keeps one tensor of such a mapping pays for a copy of all of it. One that asks for the path pays for two listings in `/proc` for each pin.
