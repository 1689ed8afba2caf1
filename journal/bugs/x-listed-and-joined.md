# `status` found a healthy fleet at risk for ever

**How it showed.** `init --worker` lists a worker under a name of its own making, and the unit starts it under its host's. `status` counted two workers, of which
one never answered. Found by a tester of the operator's tools.

**Fix.** A listing that no relay has heard of is left out, if the worker at its address is one that has joined.

**Test.** `test_a_listed_worker_that_joined_under_its_host_s_name_is_one_worker`.

**Cost.** None. While that worker is down, it is shown under both names.

**Trying to break it.** A second tester reran the script that showed it, and found nothing more.
