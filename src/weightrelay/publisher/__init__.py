"""The publisher: a library in the trainer that codes each version and makes it safe."""

from weightrelay.publisher.blocking import Publisher
from weightrelay.publisher.group import Ranks
from weightrelay.publisher.letters import Version
from weightrelay.publisher.tensors import Rows

__all__ = ["Publisher", "Ranks", "Rows", "Version"]
