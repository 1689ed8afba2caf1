"""The module that verl's configuration names. Importing it registers the checkpoint engine."""

from weightrelay.trainers.verl import RelayCheckpointEngine

__all__ = ["RelayCheckpointEngine"]
