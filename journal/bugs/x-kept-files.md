# `keep_files` published no files when the head's manifest was out of reach

Found by reading.

**How it showed.** With `keep_files`, a version went out with no configuration or tokenizer, and only a warning, if every store had lost the head's manifest.
With `keyframe` and `new_layout` too, it was enough that the manifest was out of reach for `publish_timeout_s`. A shorter outage was always retried.

**Cause.** The way to replace a lost head gave up all that the head had, also what the caller had asked to keep.

**Fix.** With `keep_files`, the call raises `Unavailable` or `Missing`. Test: `test_files_that_are_to_be_kept_are_never_left_out`.

**Cost.** A trainer that always says `keep_files` must be given the files once to replace a lost head.

**Trying to break it.** With the head's manifest out of reach or lost, the command and the library both refused. Giving the files then worked.
