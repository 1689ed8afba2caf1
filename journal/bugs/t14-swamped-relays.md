# T14, and T12's relays: pieces crossed twice for no worker

**How it showed.** Relays that their workers had swamped each took the other to withhold (T14, in one run of 40 workers that started cold). Relays whose cluster files listed them in different
orders both downloaded the same half (T12, found by the review of what had been weakened).

**Cause.** A sibling's announcements stopped counting as soon as it was a second late with a reply, and a stall always led to the link. Shares went by the order of the file.

**Fix.** What a sibling holds counts until it is down. After a stall it crosses only if a worker is waiting for that version, and lacks pieces that none of its peers has. Otherwise the relay leaves the
version to its sibling, and copies it when it can. Shares go by the sorted addresses.

**Test.** `test_a_region_whose_relays_work_badly_together_loses_no_time_and_no_bytes`.

**Cost.** A relay that announces its sibling's share and then withholds it delays that by a stall, where it was a second. See also [T1](t1-parted-relays.md).

**Trying to break it.** Nobody has attacked it on real processes.
