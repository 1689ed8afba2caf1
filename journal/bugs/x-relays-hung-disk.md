# One relay's hung disk made its whole region stale

**How it showed.** With one relay's file system frozen, 27 of 218 rollouts were refused, though the other relay was well. A relay that was
frozen outright cost none. Found by a tester with real file systems.

**Cause.** The relay still sent heartbeats, so its sibling left it half of every version, and took that half only after a stall each time.

**Fix.** A relay watches its disk as [a store does](h3-hung-store-disk.md). Once that has finished no write, or no read, for `stall_s`,
it is not ready, and hangs up on the other relays until the disk moves. They take it to be down.

**Test.** `test_a_relay_whose_disk_hangs_leaves_its_share_to_the_other`.

**Cost.** The first version after the hang still waits for one stall. If both relays' disks stall, both may download a piece afterwards.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
