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
