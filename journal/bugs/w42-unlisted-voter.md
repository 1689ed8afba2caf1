# W42: a member that was taken off the list kept its vote unnoticed

**How it showed.** A member was moved in two edits, the new one first. etcd kept four voters while `status` said 3/3, and one failure then stopped the fleet. Found by an independent test of the operator's tools.

**Cause.** Nothing compared etcd's own list with the file.

**Fix.** Stores and `doctor` ask each listed member for its id and its list. Any other voter makes `status`, `wait` and `doctor` fail, with the command that removes it.

**Tests.** `test_a_member_of_etcd_that_is_off_the_list_but_still_votes_is_reported`.

**Cost.** One more request to each member for each report. An etcd of your own must have all its voters listed.
