# One rank hung the others (H9)

Found by the review of the publisher.

**A read that never returns**, as from a hung GPU. The rank's loop went on answering, so nobody took it for frozen. Now, once one read of
a chunk has taken half of `publish_timeout_s`, the rank refuses those who watch it, and after that timeout they give it up.
Test: `test_a_rank_whose_read_hangs_does_not_hang_the_other`.

**A collective that one rank stays away from**, because its tensors are bad or it is late. Collectives ran before the ranks had spoken. Now
each rank first checks what it can alone, and all meet, in a call of their own. A rank that fails after that, in the midst of the
collectives, still holds the others until torch's own timeout: a collective can't be abandoned without spoiling the process group.
Test: `test_no_rank_enters_a_collective_that_another_stays_away_from`.

**Cost.** With several ranks, two more round trips for each publish. Not measured.

**A race in a test.** `test_a_rank_lost_in_mid_publish_fails_it_everywhere_and_nothing_is_served` once saw a frozen rank 0 wake and commit.
The others had stored their pieces and raised `Uncertain`, so that was allowed, and only its own timeouts usually came first. The test now
keeps the stores from taking the manifest until that rank has heard, and asserts what it did before.

**Trying to break it.** A tester gave rank 0 a bad `files=` under FSDP1, whose `state_dict` is itself a collective, and the other rank hung in it.
Ranks now meet before that call. Test: `test_no_rank_gathers_under_fsdp1_if_rank_0_has_bad_files`.
