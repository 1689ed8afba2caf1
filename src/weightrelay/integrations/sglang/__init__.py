"""SGLang as an engine: a server that runs on the worker's host, driven by its documented routes."""

from weightrelay.integrations.sglang.engine import SglangEngine

__all__ = ["SglangEngine"]
