"""The names that the worker and the hooks inside SGLang must agree on. Both sides import it."""

import hashlib
import re

import msgspec

from weightrelay.integrations.patch_orders import Offer, Order

# A scheduler that `launch` has started tells this. A server may outlive an upgrade of its worker.
PROTOCOL_KEY, PROTOCOL = "weightrelay_protocol", 11
CHANGED_KEY = "weightrelay_changed"  # It also names the settings that aren't at their defaults.
START_KEY = "weightrelay_start"  # And it tells a random name of its own start.
WOULD_ROUND = "SGLang would round the weights"  # in its refusal of a load
CANNOT_RESUME = "it can't go on from these token_ids"  # in its refusal of a request

NAME_PREFIX = "weightrelay-"
BEFORE_HASH = "+folder-"  # in a label, between the secret and the hash of the server's folder

# These two are keys of a request's `custom_params`.
TELLS_STEPS = "weightrelay_progress"
RESUMED = "weightrelay_resumed"

ASK_RANKS = "/weightrelay/ranks"  # It takes a `Question`, and replies as /weights_checker does,
ANSWER = "answer"  # with each rank's `Answer` in JSON as the checksum of this name.
ASKING = "weightrelay_question"  # the action under which a question reaches the ranks


class Manifest(msgspec.Struct, frozen=True):
    """Comes with an update, in a field that SGLang passes to its schedulers and doesn't read."""

    skipped: list[str] = []  # the file's tensors that the loader must not get
    ties: dict[str, str] = {}  # from a tensor to the one that it equals
    order: Order | None = None  # Without one, no patch can follow the load.


class Question(msgspec.Struct, frozen=True):
    layout: str = ""  # as an order names it, for the verdict
    offer: Offer | None = None  # to be staged


class Answer(msgspec.Struct, frozen=True):
    verdict: str | None
    is_staging: bool
    suffices: bool  # It has staged the offer, and needs nothing from the buffer to take it.


def with_refusal(message: str, refusal: str) -> str:
    """Adds to an update's message why the ranks have loaded in full, if they were asked not to."""
    return f"{message} <refusal {refusal.encode().hex()}>" if refusal else message


def refusal_in(message: str) -> str:
    """SGLang joins the messages of its replicas, and this gives the first that has a refusal."""
    found = re.search(r"<refusal ((?:[0-9a-f]{2})+)", message)  # An error's text may be cut short.
    return bytes.fromhex(found[1]).decode(errors="ignore") if found else ""


def public_name(given: str) -> str:
    """Returns what the server makes of a label, or of an adapter's name."""
    _, mark, folder_hash = given.partition(BEFORE_HASH)
    return f"{NAME_PREFIX}{hashlib.sha256(given.encode()).hexdigest()}{mark}{folder_hash}"
