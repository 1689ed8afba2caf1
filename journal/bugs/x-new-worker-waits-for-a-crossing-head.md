# A new worker stopped copying from its peer to wait for a head that was still crossing (open)

**Found by** an independent test of the core.

**How it showed.** A delta that needed 80 s of the link was published while a worker joined. It served after 110 s, where 90 are promised and the copy needed 43.

**Cause.** Each span was taken at the head, whose manifest crosses last, and only the head was served afterwards.

**A failed attempt.** Once the next version had been awaited for 5 s, the bootstrap went on with the version that its peers offered, if this process had read it as the head and it was at most 3 behind.
The real worker still took 111 s, for a reason that was not found. In the simulation the copy ended within those 5 s, so the builder chose the head and never looked again. The change was taken out.

**Test.** `test_a_new_worker_serves_what_its_peer_has_while_the_head_is_crossing`, which is expected to fail.
