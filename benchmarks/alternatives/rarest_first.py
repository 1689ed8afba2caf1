"""BitTorrent's order of requests, for the fan-out simulator. Ours asks for the lowest piece."""

from collections.abc import Sequence

from weightrelay.protocol.announcements import Series, positions
from weightrelay.protocol.scheduler import Scheduler, _Offer, _Source


class RarestFirst(Scheduler):
    def _best_offer(
        self, source: _Source, missing: dict[Series, int], group: Sequence[_Source] = ()
    ) -> _Offer | None:
        """Of the most urgent series, the item that the fewest sources have announced."""
        offer = super()._best_offer(source, missing, group)
        if offer is None or self._stores():
            return offer
        series = offer.series
        announced = [source.announced[series] for source in self._sources.values()]

        def holders(position: int) -> int:
            return sum(bits >> position & 1 for bits in announced)

        offered = missing[series] & source.announced[series]
        return offer._replace(position=min(positions(offered), key=holders))
