"""Names the labels that mark a version as the work of an operator's command."""

ROLLED_BACK_TO = "rolled_back_to"  # Its value is the version whose weights a rollback repeats.
RESTORED_FROM = "restored_from"  # Its value is the version whose weights a restore repeats.
