# After a long cut, a few workers waited 5 s for a delta

It was a known issue. A change to the stores' traffic redrew the simulation, and one of `test_heal.py`'s seeds met it.

**Cause.** Only a few workers needed some pieces. Each reported that once, found the relays' quota used, and got peers that didn't have them.

**Fix.** The worker repeats its report every second, and may then replace any idle peer. For such reports the relay's quota grows by two a second, and those that it refuses are told who is unchoked.

**Tests.** `tests/simulation/test_heal.py`, and `test_a_few_whose_urgent_reports_brought_nothing_need_not_wait_for_the_next_round`.

**Cost.** A relay may unchoke up to ten more workers in a round. `Stalled` has a new field.

**What failed.** Repeating the report, dropping proven peers, and naming the unchoked workers were not enough, alone or together: those workers had no place for another caller.
