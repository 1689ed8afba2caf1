"""The one place that says which release this is, and which others it works beside."""

RELEASE = "0.2.0"
# Releases work together if they share this. Raise it with any change to a message, or to what a
# node must do with one, that the release before would misread. 0.1.0 gives no number.
PROTOCOL = 5


def mismatch(own: str, other: str, protocol: int | None) -> str:
    """For the operator of either side. The point comes first, since `status` shortens it."""
    older = own if protocol and protocol > PROTOCOL else other
    theirs = f"has protocol {protocol}" if protocol else "runs 0.1.0 or is not weightrelay"
    return (
        f"incompatible releases, so upgrade {older}: {other} {theirs},"
        f" and {own} runs weightrelay {RELEASE} (protocol {PROTOCOL})"
    )
