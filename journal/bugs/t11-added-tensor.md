# T11: at 140 GB one added tensor made two versions late

**How it showed.** A tensor of 4 kB cost a worker with 1 GB 0.38 s more, for that version and the next. That is 54 s at 140 GB. Found by the review of the promises.

**Cause.** Each buffer's file was freed, and a new one allocated: 0.22 and 0.34 s for each GB, on four threads.

**Fix.** The file becomes a [spare](h8-paused-reader.md), from which the next buffer is made, under a new name. Mapping its pages again would still cost 0.1 s for each GB, so `mremap` moves their page tables.
That needs Linux 5.13; before it they are mapped again, at 0.2 s. The same goes for tensors that are dropped or reshaped. A file shrinks only once its readers have unmapped it, and never under one that is inside a pin.
At first it shrank after 1.5 s regardless, and a tester showed that this killed a paused reader that had kept its arrays (`test_a_layout_shrinks_no_file_that_an_idle_reader_still_maps`).
Now readers get 0.08 s more for each GB, and beside one that is paused a smaller layout takes a new file, as slowly as before.

A worker's processor seconds for one version of 2 GB, with TLS, on four cores of a busy machine, one run each:

| | An ordinary one | With a tensor added, and the next | With one dropped, and the next |
|---|---|---|---|
| Before | 1.3 to 1.5 | 4.8, 4.7 | 4.7, 4.5 |
| After | 1.3 to 1.4 | 1.5, 1.4 | 1.7, 1.7 |

These two versions are still built after their commit. The event loop's share was 0.13 to 0.21 s for each GB, receiving included, or 18 to 29 s at 140 GB. That is a projection.

**Tests.** `test_a_new_layout_takes_no_page_again` counts page faults, and `test_a_layout_shrinks_no_file_under_a_reader_that_is_paused_in_a_pin` holds the limit.

**Trying to break it.** A tester killed a reader with SIGBUS: it had mapped `weights.path` by itself, and was still inside its revoked pin. Only `attach`'s own mapping had counted.
Now the pin alone keeps a file from shrinking (`test_a_layout_shrinks_no_file_that_a_reader_maps_by_itself_in_a_pin`).

**Cost.** A program that maps a buffer's file by itself, and reads it after its pin has ended, now sees other bytes after a new layout too, and gets a SIGBUS beyond a smaller file's end.
