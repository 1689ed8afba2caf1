# A pin's `files` were a later version's if first read after the block

**Found by** an independent test of the core.

**How it showed.** A pin of version 1 gave the `config.json` of version 3.

**Cause.** The files are read when they are first asked for, from a folder that the worker uses again.

**Fix.** `files` raises `PinRevoked` unless the pin still holds once they have been read, and so does a first `folder`.

**Test.** `test_an_ended_pin_keeps_no_buffer_and_gives_no_files`.

**Cost.** None.
