# W43: a pin's path showed a later version to another process, or after the block

**Found by** independent tests of [the first fix](w43-arrays-that-outlive-a-pin.md).

**How it showed.** A process that was given `weights.path`, and kept the file open, read version 3 where it had read version 1. So did whoever opened the path later.

**Cause.** The path was the buffer's own name, and only the pin's process was searched for what it kept.

**Fix.** A pin that asks for a path is lent a folder of hard links (`worker/loans.py`), which the worker deletes as the pin ends. A late `open` then fails.
A file that is open or mapped keeps its folder alive in the kernel, and inotify reports the folder's deletion only when the last such file has gone. So the worker sees any user, in any process, with no privilege. Until then it reserves the buffer,
by a mark that outlasts a crash. A revoked pin reserves nothing, and keeps its folder until its block ends, so that a slow load still ends with `PinRevoked`.
Each pin's mappings now have their own names, so the reader no longer has to tell them from another pin's, or from ours.

| Other designs, judged on paper | Why not |
|---|---|
| Search all of `/proc` | It misses other users and other containers, and reads every process's mappings for each pin. |
| A symbolic link for each pin | `resolve()` gives the buffer's name again. |
| A folder for each version | One paused reader, whose pin was revoked, would look like a sound pin's leftover, and stop the worker. |
| Keep the name until the buffer is written | A program that opens it late would work until the day on which it is slow. |

**Tests.** `test_another_process_s_mapping_of_a_pin_s_file_keeps_its_values`, `test_a_pin_s_names_go_with_it_and_no_other_pin_s_mapping_is_moved`.

**Cost.** With five small files, a pin that asks for its path took 3.1, 3.0 and 3.2 ms, where it took 2.1, 2.0 and 1.7. One that doesn't took 1.15, 1.1 and 1.1 ms, where it took 0.8, 1.0 and 0.9 (medians of 300, alternately, on busy cores).
Another process that keeps the file now keeps a buffer's memory, so a worker with room for only two waits for it and says why. That process has the only copy of its version, and nobody else can move its mapping.
If inotify has no watch to give, the buffer counts as in use and is replaced.

## A file that was left open kept the worker from its next buffer

**Found by** a review of the first fix, which had caused it.

**Cause.** An offset can't be moved to a copy in one step, so any open file reserved the buffer.

**Fix.** A file whose offset stands still for 50 ms is moved to a copy. For the microseconds of the move its number is unreadable, so a read that begins just then fails, and doesn't get bytes twice. With no room for a copy it stays unreadable.
A file that is being read is left alone, and reserves the buffer until it is closed. What remains is a read that has entered the kernel, and is preempted before it takes the offset's lock, for the whole of the move.

**Test.** `test_a_file_that_is_left_open_costs_the_worker_no_buffer`.

**Cost.** Such a program pays 50 ms and a copy of the file for each pin.

## What an independent test of these fixes found

- A process whose working directory was the folder reserved the buffer. The files are now moved to a new folder, and that is watched (`test_only_a_use_of_the_weights_reserves_them`).
- An `open` inside the block raised `FileNotFoundError` once the worker had stopped. That now leaves the block as `PinRevoked` (`test_a_load_that_outlasts_its_worker_is_told_that_its_pin_was_revoked`).
- **Open:** a small file that another process keeps reserves the weights too, where making the small files anew would do. And a mark outlasts its cause if that ends while no worker runs, so the next worker fetches that buffer again.
