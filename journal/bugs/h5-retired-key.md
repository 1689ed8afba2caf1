# H5: after a rotation, a worker with no peer could not start

**How it showed.** Found by the reviews of security and of flaky tests. If the switch reached the trainer in the midst of a keyframe, `retire`
agreed, and a new worker then refused that keyframe's pieces for ever.

**Cause.** The old key had signed the pieces and the new one the manifest. A worker demanded each piece's own signature.

**Fix.** A worker that has the manifest checks a piece against that, as stores and relays do. The manifest's checksum covers the signature too.

**Test.** `test_a_worker_starts_from_a_keyframe_whose_pieces_a_retired_key_signed`.

**Cost.** None.

**Trying to break it.** A tester reran its script and its test, and found no way round by reading.
