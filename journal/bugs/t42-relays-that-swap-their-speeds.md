# T42: a relay that had recovered left the link to one that crawled (narrowed)

**How it showed.** An independent test of [T42's fix](t42-a-slow-relay-s-pieces.md) slowed one relay's NIC, and then the other's in its place. A delta of 10 s was not served after 60 s. Before that fix, the worst was 22 s.

**Cause.** The first relay stays out until it has sent quickly, and its crawling sibling never gave it enough to send. The sibling is not found slow, as its downloads crawl too.

**Tries.** Each run slowed the two in turn, on real processes, for three to five deltas.

| | Runs with a delta of over 60 s | |
|---|---|---|
| As it was | 4 of 6 | |
| A relay that is out stalls below half of the link's rate | 2 of 6 | Four tests of one slow relay fail. |
| It comes back if it has waited for 4 s of 5, with nothing to send | 0 of 8 | A dripping liar comes back too, and costs 12.7 s of the 10 that its test allows. |
| And only if it gets under half of the best recent rate of the link | 0 of 8 | The same, as that rate is from before the link was slowed. |
| **Kept:** under half of its own last measure of the link | 1 of 8 | The other deltas took 8 to 29.7 s, and 1.1 to 2.4 copies. |

**Test.** `test_or_until_its_sibling_starves_it`, of the rule alone. On virtual time the old code was not late, so the rest has no expected failure.

**More tries,** with `relays_that_swap_their_speeds_make_a_delta_late.py`, eight runs of five deltas side by side:

| | Runs with a delta of over 30 s | Worst | |
|---|---|---|---|
| As above | 2 | 31.5 s | |
| Hunger goes by the rate from just before it was found slow | 2 | 35.2 s | The dripping liar's test fails. |
| A lasting backlog counts as slow, by the best recent rate | 0, and two of 30.0 | 30.0 s | It finds sound relays slow. |
| **Kept:** [that, by the lesser rate](t42-a-slow-relay-s-pieces.md) | 1 | 34.1 s | |

**Still open.** A trace of the third showed where the time goes. The crawling relay's heartbeats are late, so each relay takes the other for dead, parted and up in turn, and the two divide the link anew each time.
That is T14's cause. `test_a_relay_that_receives_at_a_crawl_wastes_little_of_the_link` has it as an expected failure.
We kept T42's fix, since that bug needed only one slow relay, and this one needs two in turn.

**The rule that looks wrong,** from reading the code. A relay sends notes only if it can't hear its sibling. So when only one of the two is deaf, its notes get no answer.
It takes its sibling for dead and downloads everything, while the sibling keeps its half. The worse network thus gets the larger share.

**Left to try.** A `Note` would name the relays that its sender can't hear. Those would answer, both would count as parted, and the one that still hears would own everything.
The names are needed, or answers would answer each other for ever. A relay on a hung disk must not answer, since it is silent in order to be taken for dead. None of this was built.
