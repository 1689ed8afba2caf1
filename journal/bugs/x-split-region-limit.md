# A region that was split in two took twice its link limit

**How it showed.** With a limit of 8 Mbit/s, and each relay cut off from the other and its workers, the region took 14 to 16 Mbit/s. Found by a tester of the link.

**Cause.** A relay divided the limit among the relays that it trusted, and here each distrusts the other.

**Fix.** It is divided among all that are running, by their heartbeats or their notes.

**Test.** `test_relays_share_the_limit_and_save_none_of_it_up`.

**Cost.** Beside a relay that is distrusted, the other has only half of the limit, even if the first downloads nothing. A split region needs two copies, so a delta of 20 s at the limit now takes 40.
