# Empty WebSocket frames froze a region's relays, or every store

Found by a tester of the threat model. Eight connections from one worker, kept full of empty PONG frames, made its region stale.
From a relay they made `publish` raise.

**Cause.** S1's fix makes a node give way between messages, but aiohttp swallows control frames and fragments below that level.

**Fix.** `net/framing.py` reads each frame's header before aiohttp does, at both ends, and hangs up unless it is a whole binary message.

**Test.** `tests/security/test_framing.py`.

**Cost.** A few lines of Python for each frame (not measured). It leans on aiohttp's `set_parser` and `_factory`, and the test shows if those change.
