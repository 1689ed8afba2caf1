"""What a relay in an attacker's hands can say about the head, having no store's key."""

import random

from msgspec.structs import replace

from weightrelay.protocol import messages
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.protocol.signed_head import Batch, HeadAnswer


def false_head(
    rng: random.Random, nonce: bytes, old: HeadAnswer, uncommitted: Entry | None
) -> HeadAnswer:
    batch = Batch([nonce])
    match rng.randrange(4):
        case 0:
            return old
        case 1:  # The old signature, under a root that does cover this question.
            return batch.answer(replace(old.head, root=batch.root), 0)
        case 2:  # True once, and passed off as what has just happened.
            return replace(old, is_notification=True)
        case _:
            state = messages.decode(old.head.state, LogState)
            head = state.head and (uncommitted or state.head)
            state = replace(state, head=head, revision=state.revision + 9)
            forged = replace(old.head, state=messages.encode(state), root=batch.root)
            return replace(batch.answer(forged, 0), is_notification=rng.random() < 0.5)
