# `wait` missed the workers of a relay that had just stopped

Found by reading.

**How it showed.** For up to 5 s after a relay was restarted or taken out of `cluster.toml`, no report named its unlisted workers. So `wait` could settle beside one that had the old file.

**Cause.** A relay [repeats another's workers](l11-wait.md) only once nobody has heard from them for 5 s, to spare the link.

**Fix.** `wait` asks for all of them, with `/report?all`. A worker that joined under 2 s before its relay stopped has not been copied yet, and is known once it asks another.

**Test.** `test_wait_knows_of_a_worker_from_the_moment_that_its_relay_is_gone`.

**Cost.** While `wait` runs, each relay's report names all its region's workers, which is about twice the bytes (not measured). An older relay ignores the `all`.

**Trying to break it.** `wait` and `status` were right after a worker left, and after each relay was killed and restarted.
