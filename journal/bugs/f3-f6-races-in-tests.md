# F3, F5 and F6: tests that raced, or asked too little

Found by the reviews of flaky and of weakened tests. These changes cost the product nothing.

- `test_what_rots_while_a_build_is_stalled_is_never_served` needed the manifest to cross before the pieces, which nothing promises. The link is
  now held until `publish` has returned. Its assertions are as they were.
- The ranks' tests freed a port and bound it seconds later, when anyone might have it. It now stays reserved (`tests/ports.py`).
- Seeds 21 and 23 of `_long_cut` are back in `test_heal.py`. They pass, but only because they now draw other runs: of seeds 1 to 40, 26 fails (T19).
- `test_up.py` once failed because some other process ended while `glob` was looking into its folder in `/proc`. That look is now inside the guard.
- `test_a_stalled_worker_is_fetched_only_the_pieces_that_exist` once counted four fetches too many: the first keyframe's, which ran beside it. Its set-up now waits
  for that keyframe as well as for the deltas. With the keyframe held back, it failed before and passes now.
- Two limits are back as they were: 200 Mbit/s in `test_in_flight.py`, and 1.1 copies in `test_a_lone_piece_crosses_a_slow_link_once`.
- CI runs every kind of fault, however few its cores.
- The simulation's ledger forgives no rot at a swap, since [W2](w2-old-hashes.md). `test_a_rank_lost_in_mid_publish_…` loses a rank whose own
  pieces are half stored, which the campaign at 10 MB may not. A campaign's crowd has 7 workers for each relay, and the simulation's up to 22.

Three tests that went with the relays' own window and the trees are not back: that the link's queue holds, that no worker sends two copies, and that a keyframe stops in mid-piece.
The upgrade drill still goes from this release to itself unless `UPGRADE_FROM` is set, as there is no earlier release.

**Trying to break it.** A second reader found each change as strict as before, or stricter.

**F4 and starvation.** One cluster of the fault campaign uses about two cores, and took 468 s of CPU against 453 at e7a5425. Eight clusters on 18 shared
cores had up to 141 runnable threads, and in the same seconds the workers of several refused as cut off: 3,768 violations in one run and 258 in another.
With its seed, the campaign had 631 such refusals on 14 cores, and none on 21 at a higher priority.
On starved cores, `test_a_lost_log_is_restored_and_then_a_bad_policy_rolled_back` can fail too: its trainer goes on publishing, so the good version is released if the commands before the rollback take about 20 s.
