from unittest.mock import Mock

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.protocol.announcements import ItemSet, Series
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.transfer.uploader import LinkUploader, Subscriber


def test_a_compacted_keyframe_is_announced_over_the_link_only_once_it_is_recorded() -> None:
    attempt, subscriber, states = Attempt(2, 1, 1), Subscriber(), [LogState("test")]
    held = ItemSet([PieceName(attempt, 0), PieceName(attempt, 0, compacted=True)])
    uploader = LinkUploader(held, Mock(), lambda: states[-1])
    uploader._announce_all_to(subscriber)
    assert list(subscriber.announced) == [Series(attempt)]
    states.append(LogState("test", keyframes=(Keyframe(Entry(attempt, "", b"", 0), 1, True),)))
    uploader._announce_all_to(subscriber)
    assert Series(attempt, compacted=True) in subscriber.announced
