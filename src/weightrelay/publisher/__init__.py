"""The publisher is a library in the trainer that codes, uploads and commits each version.

A publish passes through these modules, in order:

1. `blocking` has `Publisher`, which hands each call to the publisher's own event loop.
2. `tensors` reads the trainer's tensors a chunk at a time, with `casting`, `files` and `torch/`.
3. `leader` runs the steps of a publish on rank 0. Every other rank runs `follower`.
4. `share` codes one rank's chunks against its `base`. The coded chunks wait in the `outbox`, and
   `packer` signs them as pieces and uploads them.
5. `session` holds the fence, and commits the version to the log.

`stream/` handles tensors that arrive one after another, and `snapshot` copies the tensors for
`submit`. `ranks/` coordinates the processes of a sharded trainer.
"""

from weightrelay.publisher.blocking import Publisher
from weightrelay.publisher.ranks.place import Ranks
from weightrelay.publisher.stream.pairs import Replicated
from weightrelay.publisher.tensors import Rows
from weightrelay.publisher.version import Version

__all__ = ["Publisher", "Ranks", "Replicated", "Rows", "Version"]
