# W33: a first host that woke from a pause gave pins after its replica had moved on

**Found by** an independent test of the core.

**How it showed.** The first host was paused for 10 s. Both relays restarted empty, and a replacement served version 2. As it woke, the old host gave pins on version 1.

**Cause.** It admitted them before it had read that its other hosts had left. Only its lease stood in the way, and the relays had lost that.

**Fix.** A host that has itself sent nothing to another for 5 s knows that the other has given it up. It refuses, and drops that connection. Going by when it last *heard* would not do, since old heartbeats wait in its socket.

**Test.** `test_a_first_host_refuses_as_it_wakes_if_its_hosts_have_left_it`.

**Cost.** Each admission reads the clock once for each host.
