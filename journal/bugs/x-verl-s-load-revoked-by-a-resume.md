# A resume revoked verl's own load

After a resume, a load of 25 s raised `PinRevoked`, with no fault. Found by an independent test of the clients.

**Cause.** The load pinned the first of the resume's repeats, and the later ones revoked that pin after `drain_s`.

**Fix.** Between tensors, the load moves its pin to any newer version that has the same hash. Going on after a revocation would be simpler, but that may also mean damaged memory.

**Test.** `test_a_slow_load_outlasts_the_repeats_of_a_resume`.

**Cost.** A short pin twice a second during a load. One tensor that takes longer than `drain_s` still fails.
