"""The publisher: a library in the trainer that codes each version and makes it safe.

One publish goes through these, in order:

blocking    `Publisher`, which hands each call to an event loop of its own
tensors     reads the trainer's tensors a chunk at a time (with casting, files and torch/)
leader      the steps of a publish, on rank 0; any other rank is a `follower`
share       one rank's chunks: codes them against its `base`, and stores them from its `outbox`
session     the fence and the commit

stream/ takes tensors that arrive one after another, and snapshot copies those of `submit`.
ranks/ is how the processes of a sharded trainer work together.
"""

from weightrelay.publisher.blocking import Publisher
from weightrelay.publisher.ranks.place import Ranks
from weightrelay.publisher.stream.pairs import Replicated
from weightrelay.publisher.tensors import Rows
from weightrelay.publisher.version import Version

__all__ = ["Publisher", "Ranks", "Replicated", "Rows", "Version"]
