# A first host that was replaced long ago kept its replica out while a relay was down

**Found by** an independent test of the core.

**How it showed.** A first host was killed, and another took over. Later, with one relay down, that one was restarted. The replica refused until the relay came back.

**Cause.** The dead host's last report still said that it was first, so it counted as a predecessor at every later claim.

**Fix.** A relay strikes that out once the host's claim has ended, and another has a claim and serves.

Reading that code showed that a relay did not save its rows when a host became first. Restarted in a split region, it then knew of no predecessor, and could give a second lease ([W33](w33-a-start-in-a-split-region.md)). It now saves them.

**Tests.** `test_nor_does_it_after_a_restart`, `test_a_relay_that_restarts_in_a_split_remembers_the_first_host`.

**Cost.** One more pass over a relay's rows every 2 s. Not measured.
