"""This module names the labels that weightrelay itself gives a version."""

from collections.abc import Mapping

ROLLED_BACK_TO = "rolled_back_to"  # Its value is the version whose weights a rollback repeats.
RESTORED_FROM = "restored_from"  # Its value is the version whose weights a restore repeats.
FOLDERS_LABEL = "folders"  # It notes when the published folders got their files.


def inherited(head_labels: Mapping[str, str]) -> dict[str, str]:
    """Returns the head's labels that the next version must inherit, however that version is made.

    These labels describe the cluster's past and not the weights. Without them, a half-copied folder
    would pass the checks after a rollback, or after a version that was published from memory.
    """
    return {key: value for key, value in head_labels.items() if key == FOLDERS_LABEL}
