# H37: a spare took a sound replica down, or never took over

**Found by** an independent test of the workers.

**How it showed.** A restarted host followed a spare of part 1 that had no version, and never went back to the sound first host. And a spare stood by for ever beside a listed host that was dead.

**Cause.** A part went to a host by its name: the one that sorted first, or the listed one, whether or not that could serve.

**Fix.** There is one first host ([W33](w33-replica-goes-back.md)), and one rule for every part, the first host's too (`is_fitter`). A free part goes to the fittest host that is connected. A holder gives it up to a spare that has been
fitter for 5 s: one that has a version where it has none, or can serve where it can't. Running rollouts end first.
The same mistake was in later parts, where an empty spare could take a part during a restart and keep it.

**Failed attempts.** The simulation broke the first form three times. A first host that had lost its relays kept its spares as stale as itself, so none looked fitter: being cut off now counts by itself.
And a claim that was held up on the network outlived its withdrawal, and deposed the true first host: the claim of a follower no longer counts.
Behind a one-way cut a first host went on claiming though it heard no answer: once its lease has run out, it now withdraws until a relay answers. A spare then takes over after two leases.

**Tests.** `tests/simulation/test_first_hosts.py`, `test_a_spare_stands_in_for_a_listed_host`, `test_a_part_goes_to_a_host_that_can_serve`.

**Cost.** A listed host that comes back stands by. At first it got its part back, but an independent test showed a sound replica refusing for 30 s while its pins ended.

## Three more hosts that kept a part and could not serve

**Found by** an independent test of the core. In each case the replica refused for good beside a sound host.

| The holder | Cause | Fix | Test |
|---|---|---|---|
| had no room for a larger model | A spare swaps only with the replica, so both were as far behind. | A host says that its last build failed. Once it also refuses, a spare is fitter. | `test_a_spare_takes_over_from_a_host_that_cannot_build` |
| had a dead engine | Fitness knew nothing of engines. | A host counts its engine's failures in a row. A spare's engine is untried, so each gets three, and if all fail they take turns. | `test_a_spare_takes_over_from_a_host_whose_engine_is_dead` |
| was first, and reached only its relays | Renewing the lease needs no follower. | After 10 s without a whole replica it asks the relays for other hosts of its part. If one is running and doesn't follow it, it gives way for 20 s. | `test_a_first_host_that_only_its_relays_reach_gives_way_to_a_spare` |

Giving way for 5 s failed: the others spend that long on trying to reach it.

**Cost.** A host whose engine would have loaded at its fourth try loses its part, and the spare's engine must start.
