# H7: a worker never joined while a small file kept changing size

**How it showed.** Each version had a small file of another size, and a new worker needed longer than a step for the weights. After 120 s it was still
starting. Found by the review of the worker.

**Cause.** A file's size is part of the layout, and at a new layout the bootstrap forgot every span that it had gathered, though the new buffer takes over
the old one's weights.

**Fix.** What is kept is decided chunk by chunk, by the hashes that the buffer holds, as long as the tensors are the same. So it doesn't matter if the new
layout cuts its spans elsewhere. Only the spans with files, and those that were on their way, are taken again.

**Test.** `test_a_small_file_that_keeps_changing_size_costs_no_span_of_the_weights`.

**Cost.** None.

**Trying to break it.** Restarted workers also rejoined while a small file kept changing size.
