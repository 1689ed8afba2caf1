# An `accept-loss` that came too late let an old disk vote at a later start

**How it showed.** In an independent test of the operator's tools, the file was touched just after the member had started, and stayed. At a later power cut it let an old disk vote unasked, and `publish` returned one number twice.

**Cause.** [L26's fix](l26-old-disk-votes.md) removed the file only at a start, and took any file of that name for the operator's word. An old disk could have brought one back too.

**Fix.** A wait begins by removing it.

**Test.** `test_a_permit_from_before_a_wait_does_not_count`.

**Cost.** The word can't be given in advance.
