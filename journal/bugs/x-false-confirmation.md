# One false confirmation stopped the publisher for good

**How it showed.** `test_no_field_that_a_node_lies_in_harms_another` failed in 2 runs of 16. A store had lied in its answer to `/confirm`, and every later
`publish` said that the log had gone backwards.

**Cause.** The publisher took the unsigned state in that answer for one that the log had reached.

**Fix.** It remembers only its own reads of etcd, and signed ones. Those already include the commit.

**Test.** `test_the_unsigned_state_in_a_confirmation_does_not_stop_the_publisher`. **Cost.** None.

**Trying to break it.** A tester read it and saw no fault.
