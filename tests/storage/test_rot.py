from pathlib import Path

from weightrelay.storage.rot import Rot


def test_a_disk_is_suspected_until_a_whole_pass_is_clean_also_after_a_restart(
    tmp_path: Path,
) -> None:
    rot = Rot(tmp_path)
    rot.note_damage()
    rot.note_pass(found_before_count=0)
    restarted = Rot(tmp_path)
    assert rot.is_suspected and restarted.is_suspected
    restarted.note_pass(found_before_count=0)
    assert not (restarted.is_suspected or Rot(tmp_path).is_suspected)
