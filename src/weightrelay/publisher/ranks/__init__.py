"""The processes of a sharded trainer. A trainer of one process is rank 0, with no followers.

place       which rank this process is
meeting     how the ranks find each other, once
group       their calls of `publish`, and the passing of messages
messages    what those say
ownership   which rank codes which chunks, and in what order
edges       the bytes of a chunk that lies across shards
"""
