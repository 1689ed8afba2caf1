# S22: one node's patterns froze relays and a replica's hosts

**Found by** an independent test of the guards.

**How it showed.** A hundred reports with patterns that are slow to compile froze both relays. One invented host with `(.*.*)*!` froze a replica's hosts for good.

**Cause.** Decoding a `Host` compiled its pattern, and hosts ran each other's patterns over the tensors' names, all on the event loop.

**Fix.** No node compiles or matches another's pattern. Each host runs only its own, and sends the first host a bitmap of the tensors that it holds. Relays pass parts on as text, and take reports only from a worker's certificate.
So every regular expression still works, and no bound on time is needed. A host with a pattern no longer needs the parts to be complete to become first, since a lease now makes it the only one.

**Not taken.** A timeout from the `regex` package, which doesn't bound compiling. A child process for each check, which a liar could still keep busy.

**Test.** `test_no_pattern_of_another_node_is_compiled_or_matched`.

**Cost.** Each heartbeat of a host has one or two compressed bitmaps. Protocol 3.
