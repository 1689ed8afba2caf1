# After a power cut in a region, no worker there started again

**How it showed.** The relays of a region came back from a power cut, and its workers were still out after 265 s. Found by a tester with
real file systems.

**Cause.** Relays don't sync, so ext4 gave back their recent pieces as files of no bytes. Those were announced, and never read or dropped.

**Fix.** [L12](l12-what-is-a-copy.md) drops such a file when it is asked for, but that finds only a few for each stall. So a node also
looks at its files as it starts, and drops those that are too short to be anything. A relay also drops those that end in zeros.

**Test.** `test_what_a_power_cut_has_emptied_is_not_held_after_the_start`.

**Cost.** A relay's start reads the last bytes of each file. That was not measured.

**Trying to break it.** With every file on both relays emptied, zeroed or halved, a new worker served within 2 s.
