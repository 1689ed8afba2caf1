"""BitTorrent's order of requests, for the fan-out simulator. Ours asks for the lowest piece."""

from weightrelay.codec.piece import Item
from weightrelay.protocol.announcements import Series, locate, positions
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.sources import Kind


class RarestFirst(Scheduler):
    def _most_urgent(self, offered: dict[Series, int], kind: Kind) -> Item | None:
        """Of the most urgent series, the item that the fewest sources have announced."""
        item = super()._most_urgent(offered, kind)
        if item is None or any(source.kind.is_across_link for source in self._sources.values()):
            return item
        series, _ = locate(item)
        announced = [source.announced[series] for source in self._sources.values()]

        def holders(position: int) -> int:
            return sum(bits >> position & 1 for bits in announced)

        return series.item_at(min(positions(offered[series]), key=holders))
