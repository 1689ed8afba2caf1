# One slow store made a whole region late

**How it showed.** With one store sending at 3% of the link's rate, a delta of 3.8 s took 46 to 69 s. Found by a tester of slow nodes.

**Cause.** Any byte renews a store's deadline, since the link may be what is slow. What the store owed was never asked of another.

**Fix.** With [short queues](t3-dense-deltas.md) the other relay, which uses another store, takes over. A relay whose connection has been its region's only one for 5 s uses a second store, and that takes over
what a store six times slower has owed for 2.5 s. The slow store is then disconnected, and used last.

**Test.** `test_a_slow_store_costs_seconds`.

**Cost.** If the link itself becomes six times slower, a lone relay may reset one connection needlessly, and lose what was on its way. Not measured.

**Trying to break it.** The audit's `slow_store` held with a fresh seed.
