"""How many unreachable workers a relay feeds at once."""

from weightrelay.protocol.reach import UploadSlots


def _free_at_each_second(busy: int, sent_bytes: list[int]) -> list[int]:
    slots = UploadSlots(0, 0.0)
    return [slots.free(32, busy, total, now_s) for now_s, total in enumerate(sent_bytes, 1)]


def test_three_workers_are_enough_while_they_keep_the_nic_full() -> None:
    assert _free_at_each_second(3, [100, 200, 300, 400]) == [0, 0, 0, 0]
    assert _free_at_each_second(1, [100, 200]) == [2, 2]


def test_workers_that_stop_reading_keep_nobody_waiting() -> None:
    assert _free_at_each_second(3, [100, 200, 210, 220]) == [0, 0, 1, 1]
    assert _free_at_each_second(9, [0]) == [1]


def test_a_burst_of_acknowledgements_does_not_make_the_usual_rate_seem_slow() -> None:
    assert _free_at_each_second(3, [100, 200, 300, 500, 600]) == [0] * 5


def test_a_long_queue_moves_quickly_while_no_worker_needs_anything() -> None:
    assert UploadSlots(0, 0.0).free(300, 0, 0, 0.0) == 30
