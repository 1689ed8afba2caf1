"""The public name of `client/segments.py`."""

from weightrelay.client.segments import Rollout, Segment, chat, complete

__all__ = ["Rollout", "Segment", "chat", "complete"]
