"""This package coordinates a sharded trainer's processes, which are its *ranks*.

A trainer of one process is rank 0, with no followers.

- `place` finds out which rank this process is.
- `meeting` lets the ranks find each other when they open their publishers.
- `group` matches up their calls of `publish`, and passes their messages.
- `messages` defines those messages.
- `ownership` decides which rank codes which chunks, and in what order.
- `edges` moves the bytes of a chunk that spans two shards.
- `replicas` checks that ranks which hold the same rows have the same bits.
"""
