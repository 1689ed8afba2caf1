# `status` forgot a silent worker once every relay had lost its disk (K33)

Found by a review of the known issues. `status` then said that all was well.

**Cause.** Only a region's relays knew of its unlisted workers.

**Fix.** Relays keep those rows on the stores, and read them back before they first answer `status`. They keep all of them and not only the silent ones, since the same outage may take the relays' disks and cut a worker off.
Of the first two copies that come, only the newer counts. A store that was away would otherwise bring back every worker that has left since.

**Test.** `test_a_silent_worker_is_shown_after_every_relay_has_lost_its_disk`, now on real processes.

**Cost.** While unlisted workers come and go, each relay sends at most 1 kB/s more on average. An idle link carries nothing more.
The copy is some seconds behind, so a worker that said goodbye just before the disks were lost is shown until `weightrelay forget`, and one that had only just joined may be missed.

**A replica's hosts** were at first left out, since the row of a dead first host came back and kept its heir from serving. They are copied too, now that [a relay notes a succession](x-a-first-host-that-died-long-ago.md).
