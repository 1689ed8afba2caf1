# A relay's replies to nothing filled its workers' memory

Found by a tester of the threat model. 30 MB of empty replies on an idle connection grew a worker by 1 GB.

**Cause.** aiohttp parses and queues whatever comes on a pooled connection, and reads through any number of interim replies.

**Fix.** A connection takes one reply for each request, and ends at any other (`net/rationing.py`).

**Test.** `test_a_client_hangs_up_at_a_reply_to_nothing` and `test_a_client_does_not_read_through_interim_replies`.

**Cost.** A proxy that sends interim replies can't stand between nodes. No node asks for one.

**Trying to break it.** A reader found no way round, but made no new attack.
