"""The name under which scripts outside the project open checkpoints: see `files/tensorfile.py`."""

from weightrelay.files.tensorfile import TensorFiles

__all__ = ["TensorFiles"]
