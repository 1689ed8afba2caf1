"""The module that Miles' flags name."""

from weightrelay.trainers.miles import RelayProtocol, check_logprobs, generate, no_engines

__all__ = ["RelayProtocol", "check_logprobs", "generate", "no_engines"]
