"""The module that NeMo RL's `refit_transport` names."""

from weightrelay.trainers.nemo import RelayCheckpointEngine

__all__ = ["RelayCheckpointEngine"]
