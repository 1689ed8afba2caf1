# `wait` returned while only the bucket had the older versions

**How it showed.** After all three caches were lost, `wait` passed once they had the head's chain. Losing the bucket then took the rest, and `status` said OK. Found by an independent test of the operator's tools.

**Cause.** `wait` asked only for what some store had already. With a bucket, `status` judged only the head.

**Fix.** `wait` asks for all that the log keeps. `status` reports a version that is neither in the bucket nor on two machines.

**Tests.** `test_versions_that_no_store_has_yet_are_waited_for` and `test_older_versions_must_be_in_the_bucket_or_on_two_machines`.

**Cost.** If a recent version is lost for good, `wait` fails until it expires or is pruned.
