# T42: a sibling counted on what a slow relay held

**Found by** an independent test of the link. [Earlier work](x-slow-relay.md) had not found the cause.

**How it showed.** With one relay's NIC at a fifth of the link's rate, a delta that needs 21.4 s took 35.6, 28.7 and 35.7. Under a link limit, one of 17 s took 40.

**Cause.** A relay yielded by itself, and told nobody. The relays' logs showed three results of that.

- It still downloaded the eight pieces that it had requested.
- Its sibling took its share only once that seemed to lie untaken. The news of that waited up to 8 s behind the slow relay's pieces, and the link idled.
- The twelve pieces that it held counted as being in the region, until a stall.

Under a limit no relay could yield at all, since it would have kept its half.

**Fix.** A slow relay is out, and the others know it. It hangs up on the stores that owe it pieces, and sends `Fitness` on its own subscription, which carries no pieces.
Its sibling then owns everything, has the whole limit, and fetches whatever the slow one holds or owes. If all are slow, they share as usual.

**Two more of the kind** showed on virtual time.

- The slow relay stalled by its own old measure of the link, and began to download again, which wasted 7.8 s. It now counts any delivery as progress.
- A NIC at 0.4 to 0.8 of the link's rate was never found slow, or only for moments, and the delta took 34 to 37 s. A relay is now also slow if it has been busy for 4 s, has sent under 1.75 copies of what crossed in them,
  and no sibling has a piece that old. Only widening the old rule's window cured 0.4 and 0.5, but not 0.8.

| Seconds for that delta | Before | After |
|---|---|---|
| Real processes, a NIC of 0.2 | 35.6, 28.7, 35.7 | 27.3, 24.4, 23.9 |
| Real processes under a limit, 17 s on the link | 36 to 42, from the earlier page | 18.1, 17.0 |
| Virtual time, a NIC of 0.05 and of 0.2 | 35.9, 35.0 | 22 or less |

**Tests.** `tests/simulation/test_slow_relay.py`, and the script that first showed it under a limit.

**Cost.** A new message between relays. A relay that is wrongly found slow loses what was on its way, about half a second of the link, and what its sibling had yet to copy crosses again.
At a NIC of 0.8, 3.6 s of the link are wasted, where B13 allows 3. None of this has been measured at full size.

**Trying to break it.** An independent test cut one relay from the stores under a limit. It kept its half, and a delta of 20 s took 33. A relay that reaches no store now gives its part up too.
The same case then took 31.7 s on overloaded cores, and 20.8 s in a second run. The first was not traced.

**Many runs side by side,** on four crowded cores, found two more. Under a limit 6 of 6 were in time. Without one, 2 of 12 took 35.3 and 32.3 s.
In the one that has logs, the relay had taken itself to have recovered, probably since TCP acknowledges many bytes at once after a loss. It now also needs to have no backlog.
Eight more runs took 24.0, 25.7, 23.3, 24.1, 24.6, **30.4**, 25.2 and 27.6 s.

**A relay whose downloads crawl too.** In that late run, the slow NIC held up the relay's own downloads to a piece in 6 s. It was never found slow, since such pieces don't count, and its claims cost a stall.
So a relay is now also slow if it has had a backlog for 3 s, and has sent at under half of the link's rate, whatever has crossed. Sixteen runs of the script then took 23.6 to 28.7 s.
`test_the_largest_delta_is_in_time_though_a_slow_relay_also_downloads_slowly` was expected to fail, and passes with the same limit.

A first try went by the best recent rate of the link. After the link had slowed, that found a sound relay slow. The kept rule takes the lesser of that and the last measure, which can still be stale for a relay that has not downloaded since.

The simulated NIC of 0.8 had passed only by its seed: 7 of 9 seeds took 32 to 35 s. Ten seeds now take 21.8 to 25.7 s. But in the one that we traced, it was such a stale measure that made the rule apply. A link that was never quicker has not been tried at 0.8.

**That test then passed only by its seed.** Of seeds 1 to 16, seven took 30.2 to 32.7 s, where the link needs 28.8. Traces showed two causes.

- The slow relay came back in mid transfer, by [the rule for a relay that its sibling starves](t42-relays-that-swap-their-speeds.md). It was receiving at the link's full rate, but its last measure of the link was a hundred times higher.
  It then claimed the last pieces, which crossed twice. A relay now counts as starved only while a sibling owes it pieces, which needs no measure of the link. That left 5 of 32 seeds at 30.0 to 30.3 s.
- In those, the slow relay had seeded one of the last pieces, and its seed waited 1.5 s for it. It seeds only so that its recovery shows, so it now stops once a worker says that the version is late.

With both, 48 seeds took 28.8 to 29.6 s. The cost is that a relay which recovers during a late version takes up its share only with the next one. The test now requires its limit of five seeds.

**Still open.** A relay that *receives* at a crawl is not found slow, since it has nothing to send. Its connections back off, it takes its sibling for dead, and each store that it tries sends a burst that its NIC drops.
On real processes that broke B13 in one run of two, with 1.2 and 1.3 copies. `test_a_relay_that_receives_at_a_crawl_wastes_little_of_the_link` makes the backoff certain, and replaces that script. No fix was tried.

That test once passed by chance, after the log's messages had changed and so had the simulated schedule. Seeds 1 to 8 wasted 2.5 to 6.6 s at cd62d906, and 1.3 to 5.5 s afterwards, where 3 are allowed.
The bug showed in six and in five of them. The test now requires the same limit of all eight.

**A relay that only sends at a crawl can come back too early.** The audit showed it in [runs 48 and 53](../audit.md#run-48-at-35b72c0f), where one delta each cost 1.60 and 1.57 copies. A trace of the second showed that the rule for a starved relay had ended its yielding.
The relay was still sending 14 kB/s, but bytes that wait for its sibling or for only one worker are not a backlog. It then took its share of the next delta, and gave that up again.
No fix was tried, since a stricter rule could keep a recovered relay out, which once cost over 60 s. `test_a_relay_that_still_sends_at_a_crawl_goes_on_yielding` has the rule alone as an expected failure.
