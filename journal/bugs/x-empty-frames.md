# Empty WebSocket frames froze a region's relays, or every store

Found by a tester of the threat model. Eight connections from one worker, kept full of empty PONG frames, made its region stale.
From a relay they made `publish` raise.

**Cause.** S1's fix makes a node give way between messages, but aiohttp swallows control frames and fragments below that level.

**Fix.** `net/framing` reads each frame's header before aiohttp does, at both ends, and hangs up unless it is a whole binary message.

**Trying to break it** did the same with one-byte chunks in a request's body, and with endless chunk headers. So a server now parses 8 kB of a
connection at each turn of its loop, unless it is the rest of a body of known length. A client refuses chunks from a relay or a worker.

**Test.** `tests/security/test_rationing.py`. [The pump](../pump.md) has since replaced the WebSockets, and `net/rationing.py` the rest of `net/framing`.

**Cost.** A few lines of Python for each frame, and a turn or two of the loop for each upload (not measured). It leans on aiohttp's insides,
so that is held to 3.14. The fuzzer of costs needs a ping's answer, so its nodes run without the check of frames.

**Trying to break it again.** One-byte chunks, empty frames and false lengths on up to 400 connections delayed a relay by at most 0.6 s. Honest chunked and pipelined bodies got the right answers.
