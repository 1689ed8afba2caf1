"""The names that the worker and the hooks inside SGLang must agree on. Both sides import it."""

import hashlib

# A scheduler that `launch` has started tells this. A server may outlive an upgrade of its worker.
PROTOCOL_KEY, PROTOCOL = "weightrelay_protocol", 9
CHANGED_KEY = "weightrelay_changed"  # It also names the settings that aren't at their defaults.
WOULD_ROUND = "SGLang would round the weights"  # in its refusal of a load

NAME_PREFIX = "weightrelay-"
BEFORE_HASH = "+folder-"  # in a label, between the secret and the hash of the server's folder

# These two are keys of a request's `custom_params`.
TELLS_STEPS = "weightrelay_progress"
RESUMED = "weightrelay_resumed"


def public_name(given: str) -> str:
    """Returns what the server makes of a label, or of an adapter's name."""
    _, mark, folder_hash = given.partition(BEFORE_HASH)
    return f"{NAME_PREFIX}{hashlib.sha256(given.encode()).hexdigest()}{mark}{folder_hash}"
