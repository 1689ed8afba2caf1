# The 33rd tiny request with no Content-Length was refused

**How it showed.** Of 100 requests of 40 bytes that came at once in chunked encoding, a healthy worker refused 68. Found by a tester of the gateway.

**Cause.** While it read such a body, the gateway reserved the largest that it allows, and 32 of those filled its room.

**Fix.** A request takes room as its bytes come, whatever it says of its size.

**Test.** `_slow_bodies`, in `test_the_api_is_openais_with_tags`.

**Cost.** A gateway that is full may now refuse a request part of the way through its body.

**Trying to break it.** Five hundred small chunked requests at once were all answered. Of forty of 30 MiB at once, 36 were answered and four got a
503. A second round did the same, so the room is given back.
