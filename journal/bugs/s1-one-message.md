# S1: one message froze every store, or a region's relays

**How it showed.** Found by the review of security. A full bitmap of 64 kB took 31 s of a node's event loop, and a frame of
50,000 small messages took 6 s.

**Cause.** `positions` copied the whole integer for each bit, and was called on bitmaps that another node had chosen. And a loop that
reads what has already arrived is never suspended.

**Fix.** Bitmaps are walked by bytes, and a relay walks only the bits of pieces that exist. A frame holds at most 4,096 messages, and
the loops that read and answer them give way after every 16 (`Turns`). A relay looks into at most 1,024 series for its workers at once.

**Tests.** `tests/transfer/test_limits.py`, and `test_a_stalled_worker_is_fetched_only_the_pieces_that_exist`.

**Cost.** The protocol gained the limit on a frame. An older source that held over 4,096 versions would be disconnected. Speed was not measured.

**Trying to break it.** A tester froze a relay again with 900 connections, and a store with 400, since each connection had its own turns. Those
of one host now share theirs, and a store takes at most 64 from one host. With 300 workers behind one address a delta then took 2.7 to 3.2 s, against 2.5 to 2.7.
