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

**What is left.** Arrays of a pin that was revoked may change, which `PinRevoked` says. A mapping that a program makes of `weights.path` by itself is not copied: an independent test saw a model from `from_pretrained(weights.folder)` turn into a later version
(`test_a_program_s_own_mapping_of_a_pin_s_file_keeps_its_values`, expected to fail). Copying it in place was not built, since its owner may unmap it meanwhile.

**Tests.** `test_arrays_that_outlive_their_pin_keep_their_values`, `test_a_model_that_was_assigned_a_pin_s_tensors_keeps_that_version`, `test_only_what_outlives_a_pin_is_copied_and_only_if_there_is_room`.

**Cost.** A program pays time and memory for each whole tensor of which it keeps anything, and maps the buffer afresh for each version. One that keeps nothing pays some microseconds for each tensor that it asks for.
