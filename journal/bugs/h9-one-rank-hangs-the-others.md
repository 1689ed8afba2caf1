# One rank hung the others (H9)

Found by the review of the publisher.

**A read that never returns**, as from a hung GPU. The rank's loop went on answering, so nobody took it for frozen. Now, once one read of
a chunk has taken half of `publish_timeout_s`, the rank refuses those who watch it, and after that timeout they give it up.
Test: `test_a_rank_whose_read_hangs_does_not_hang_the_other`.

**A collective that one rank stays away from**, because its tensors are bad or it is late. Collectives ran before the ranks had spoken. Now
each rank first checks what it can alone, and all meet, in a call of their own. Test: `test_no_rank_enters_a_collective_that_another_stays_away_from`.

**A refusal in the midst of the collectives.** A shard of the wrong size, a dtype that one rank alone has, or freed memory under FSDP1 (a tester's lead: it crashed that rank in the gather)
came to light only there. Now whatever can differ from rank to rank is checked before the first collective or after the last, so every rank gets that error, and the
process group stays sound. Test: the cases `one-rank-*` of `test_torchrun_ranks_give_the_hash_of_the_whole_model`.

**A rank that fails inside a collective**, as when its device runs out of memory. Nothing can end the others' collective, so it now runs on a thread that
can be left in it, while the ranks watch each other. Those that are left raise `BadConfig`, from `submit` too, since the trainer's next collective would be paired with
the wrong one. No deadline cuts a gather that is merely slow. So if a device hangs and every rank waits for it in a collective, all are stuck, and torch's timeout ends that.
Tests: `test_a_rank_that_fails_among_the_collectives_does_not_hold_the_other` and the one after it.

**Cost.** With several ranks, four more round trips and a thread for each publish. Not measured. All ranks must be of one release, as they count their calls
differently. A rank that freezes for `publish_timeout_s` inside a collective now ends the run, where the others used to wait for it. The thread takes over the
trainer's device and stream, which has not run on a GPU.

**A race in a test.** `test_a_rank_lost_in_mid_publish_fails_it_everywhere_and_nothing_is_served` once saw a frozen rank 0 wake and commit.
The others had stored their pieces and raised `Uncertain`, so that was allowed, and only its own timeouts usually came first. The test now
keeps the stores from taking the manifest until that rank has heard, and asserts what it did before.

**Trying to break it.** A tester gave rank 0 a bad `files=` under FSDP1, whose `state_dict` is itself a collective, and the other rank hung in it.
Ranks now meet before that call. Test: `test_no_rank_gathers_under_fsdp1_if_rank_0_has_bad_files`.
Another found that the new check before FSDP1's gather refused a model for a sparse buffer that is not persistent, and so is in no version. It now
skips such buffers. Test: the case `fsdp1-unsaved-buffer`.
Otherwise 18 of its 19 set-ups of FSDP behaved as before. None ran on a GPU. Its review led to three more changes:

- The two tests of a failed or hung rank had allowed 60 s. They now allow what the documents promise, twice `publish_timeout_s`, which is 12 s there.
  The expected failure that the first replaced had asked for 2 s, which nothing promises.
- A Ctrl-C just as the collectives' thread started skipped the wait for it. Test: `test_an_interrupt_as_the_collectives_begin_waits_for_them`.
- In `torch.inference_mode`, publishing FSDP2 raised torch's own error, and a first publish of FSDP1 broke later training. The publisher now leaves that mode
  while it gathers. Test: the cases `inference-*`.
