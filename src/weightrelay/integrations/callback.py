"""The public import path of the callback for transformers' `Trainer`."""

from weightrelay.trainers.callback import PublishCallback

__all__ = ["PublishCallback"]
