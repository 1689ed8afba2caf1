"""Whether a worker's deltas are arriving quickly enough for the 30 s.

Any delivery puts off a stall, and a peer is judged only by the pace of the others. So a worker
whose peers are all in the wrong hands could be kept waiting for ever. It therefore also holds what
it still lacks against the clock, which no peer has a say in. The allowance falls steadily, so a
relay always has time to send the rest, however the peers have spaced out their pieces.
"""

# For this long after a commit a worker may lack all of a delta, and after this long none of it.
# A relay takes 5 s more to act: see `Tracker.make_up`.
_ALL_S, _NONE_S = 10.0, 20.0


class Lateness:
    def __init__(self) -> None:
        self._heard_at_s: dict[int, float] = {}  # of the heads that the worker has yet to reach

    def allowed_share(self, own_version: int, head_version: int, now_s: float) -> float:
        """Of a delta's bytes, that may still be missing. The deltas of a chain are served together,
        so all are due with the oldest."""
        self._heard_at_s.setdefault(head_version, now_s)
        self._heard_at_s = {v: at_s for v, at_s in self._heard_at_s.items() if v > own_version}
        waited_s = now_s - min(self._heard_at_s.values(), default=now_s)
        return (_NONE_S - waited_s) / (_NONE_S - _ALL_S)

    def start_again(self) -> None:
        self._heard_at_s.clear()
