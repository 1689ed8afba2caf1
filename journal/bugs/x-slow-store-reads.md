# One slow store held up a restarted trainer

Found by a tester of the core. With one store sending at 1.5 Mbit/s, a new publisher's first delta of a 64 MB model took 77 to 83 s, where B16 allows 45.

**Cause.** Pieces were dealt to the stores by their numbers, so the slow one kept its third. `export` and `rollback` read in the same way.

**Fix.** A shared load goes to the node with the fewest requests under way, and then to the one that has taken the least time so far. It costs nothing.
Test: `test_a_slow_node_gets_little_of_a_load_that_is_shared`.

**Trying to break it.** At 192 MB, `export` and a first publish took 10 and 12 s with one store at 1.5 Mbit/s, and 27 and 31 s at 0.4.
