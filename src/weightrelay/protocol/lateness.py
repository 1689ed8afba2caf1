"""This module decides whether a worker's deltas are arriving quickly enough for the 30 s deadline.

Any delivery postpones a stall, and a peer's speed is judged only against the other peers. So a
worker whose peers are all malicious could be kept waiting for ever. The worker therefore also
compares the bytes that it lacks with an allowance that depends only on the clock. The allowance
falls steadily, so a relay always has time to send the rest, however the peers space their pieces.
"""

# A worker may lack all of a delta for `_ALL_S` after the commit, and none of it after `_NONE_S`. A
# relay takes 5 s more to act: see `Tracker.make_up`.
_ALL_S, _NONE_S = 10.0, 20.0


class Lateness:
    def __init__(self) -> None:
        # This records when the worker first heard of each head that it has not yet reached.
        self._heard_at_s: dict[int, float] = {}

    def allowed_share(self, own_version: int, head_version: int, now_s: float) -> float:
        """Returns the share of a delta's bytes that may still be missing. The deltas of a chain are
        activated together, so all of them have the oldest delta's deadline."""
        self._heard_at_s.setdefault(head_version, now_s)
        self._heard_at_s = {v: at_s for v, at_s in self._heard_at_s.items() if v > own_version}
        waited_s = now_s - min(self._heard_at_s.values(), default=now_s)
        return (_NONE_S - waited_s) / (_NONE_S - _ALL_S)

    def start_again(self) -> None:
        self._heard_at_s.clear()
