"""This module re-exports `files/tensorfile.py` under the name that outside scripts import."""

from weightrelay.files.tensorfile import TensorFiles

__all__ = ["TensorFiles"]
