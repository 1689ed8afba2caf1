# The next rotation brought the workers' retired shared key back

**Found by** an independent test of [the fix that retired it](x-retire-on-an-empty-log.md), in the keys that a worker loads. It was not shown on an engine.

**How it showed.** Only `trust/` was copied after `retire`, as the manual allows. From the next `rotate trust` until its `switch`, the worker honoured the retired key again.

**Cause.** A worker took as many of the last keys in `shared.key` as there were trusted generations. The new generation has no key there yet, so the count reached back to the retired one.

**Fix.** `trust/shared-keys.sha256` lists the hashes of the trusted ones, as is done for API keys, and counts towards a node's stage. Without that file, which earlier releases lack until their next rotation, a worker takes all that it has.
Counting from the worker's own certificate needs no new file, but is wrong while a `switch` is half copied.

**Test.** `test_the_workers_shared_key_is_retired_too`.

**Cost.** One more small file in `trust/`.
