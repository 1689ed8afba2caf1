# A relay that had been frozen warned of its socket buffers (J16)

An audit saw that once, on a link of 8 Mbit/s.

**Cause.** A relay that doesn't read fills a buffer of any size, and a store then reports a full window.

**Fix.** It had been made already, in 1a293c09: a relay ignores that report just after a pause. The known issues still listed it.

**Test.** The test of a pause in `tests/relay/test_pacer.py`.
