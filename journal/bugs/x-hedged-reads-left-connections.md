# A hedged read left idle connections over the link

**Found by** CI, on a slower machine than before: `test_a_relay_crosses_its_link_on_few_connections` counted seven connections for 5 s.

**Cause.** The product was at fault. A relay closed the connection of a read that was still unanswered when another store answered. But stores that wait for the same thing answer together, and then all three connections stayed for 15 s.
Which of them won was left to the order of a set, so the relay also changed its store for no reason.

**Fix.** A read keeps its connection only at the store that is asked first. A tie goes to the node that was asked earlier.

**Test.** `test_stores_that_all_answer_a_hedged_read_at_once_leave_no_idle_connections` failed in 2 runs of 6 without the fix. It and the first test passed 15 of 15 with it, five at a time on five cores.

**Cost.** One more handshake when a relay changes its store. That was not timed.

## Again, from the relay's start

That test later failed once in a whole run, with seven connections. Six traced runs on two busy cores did not fail, but two ended with six connections where five are in use. Each spare one was older than the pause.

| Spare connection | Runs | Now |
|---|---|---|
| A read's, at a store that had been first while the stores were starting | 1 | A read keeps no connection until the relay has a confirmed head. |
| That of `/healthz`, which asks why a store did not open a channel | None, but 4 opened one | That request closes its connection. |
| A hurried read's, which overlapped the periodic read | 1 | It stays, and is the sixth connection that the test allows. |

Any two of these make seven. The failed run left no trace, so we infer that it had two. The test is unchanged. With the fix, six such runs all began and ended with five connections. The fix costs a handshake for each read until one is confirmed.
