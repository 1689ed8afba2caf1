# A second `run` on another port ended a first host's lease

**Found by** an independent test of `run`, in two runs of two.

**How it showed.** Two spares were cut off from the first host. A second `run` was given that host's name and another port, and failed. A spare then took the lease, and two first hosts were ready for 15 s.

**Cause.** `run` announces its worker with a goodbye, and a relay dropped every claim of that name, and replaced its row.

**Fix.** A goodbye ends only the claim that was made from its own address, and leaves the row of a first host at another address alone.

**Test.** `test_a_goodbye_from_another_address_ends_no_first_host_s_lease`. The script that first showed it now had one first host in eight tries of eight.

**Cost.** By reading, a first host that is killed and started on another port waits until its old lease has run out, as any other successor does.
