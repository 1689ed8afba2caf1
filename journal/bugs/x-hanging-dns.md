# Two peers whose names hung in DNS kept a worker from reaching its relays

Found by reading, and shown with a `getaddrinfo` that sleeps for 10 s on some names.

**How it showed.** Behind two such lookups, a new connection to a relay that is listed by name timed out. Any worker can give its peers any name as its own, and the monitor looks those up too.

**Cause.** uvloop makes two lookups at a time, and one can't be cancelled.

**Fix.** Workers' names are looked up on threads of their own, 64 at most, and wait up to 5 s for one. Behind 500 hanging names, the relay answered in 0.01 s.
A worker that keeps all 64 busy still keeps its victim from new peers that go by name, but not from its relays, its present peers, or peers that go by an IP address, as those that join do by default.

**Test.** `test_peers_whose_names_hang_in_dns_keep_no_other_node_from_being_reached`.

**Cost.** A thread is started for each lookup of a worker's name (not measured).

**Trying to break it.** Three workers with a host name joined and served. Hanging lookups were not tried on real processes.
