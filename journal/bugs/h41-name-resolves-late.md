# H41: a name that resolved late made a replica's host a whole worker

**How it showed.** After a reboot with DNS 5 s late, `run` started an unlisted worker, and the replica refused for good. Found by an independent test of the operator's tools.

**Cause.** A failed lookup counted as "not this machine". So did Debian's 127.0.1.1.

**Fix.** A listed host is this machine, another, or unknown. While one is unknown and nothing else says which worker this is, `run` exits with that reason, and its unit starts it again.

**Tests.** `test_a_name_that_does_not_resolve_picks_no_role`.

**Cost.** An unlisted worker needs `--name` for as long as a listed name of its region doesn't resolve.
