# H22: a worker refused pins while its engine skipped a version (partly fixed)

**Found by** a review of the documents (K84).

**How it showed.** While the engine skipped a version, or waited for its turn to restart, `pin()` raised `Stale` one version behind the head.

**Cause.** A pin could have only the buffers' newest version, and after one pin on that the engine could not serve its older one ([W4](w4-pin-then-gateway.md)).

**Fix.** The engine's version stays in the standby buffer as a *fallback*, until a newer one has passed its check or needs that buffer. Pins get it meanwhile, and their time runs only from when it is let go.

**A mistake on the way.** A later host checked only that the first host's version was not too new. So `pin(version=2)` got the fallback, as an independent test found (`test_every_host_pins_the_engine_s_version_during_a_skip`).

**Still open.** With a second version that is skipped too, both buffers have later versions than the engine's (`test_a_worker_gives_pins_while_its_engine_skips_two_versions`, expected to fail).

| Tried or judged | Why not |
|---|---|
| Hold the builder back while the engine waits for its turn | Built, and taken out. The buffers no longer followed the head, so the engine would restart for a version that a rollback had already replaced. |
| Check a version before the swap, and build the next over it | Judged on paper. It would close the rest, but the builder, the peers' snapshots and a replica's agreement all take the active version for the newest. |

**Tests.** `test_a_version_that_the_engine_may_yet_skip_is_given_to_no_reader`, `test_a_skipped_version_is_given_to_no_reader_while_an_older_one_loads`.

**Cost.** A pending version is not applied ahead while the one before it is being checked or skipped.
