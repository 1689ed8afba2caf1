"""Every error that weightrelay raises on purpose. A message is one line, and says what to do."""


class WeightRelayError(Exception):
    """The base of them all."""


class BadConfig(WeightRelayError):
    """The configuration or the command's arguments can't work."""


class BadWeights(WeightRelayError):
    """The caller's tensors can't be published."""


class Corrupt(WeightRelayError):
    """Bytes from a file or a peer are not what they claim to be. Decoders raise nothing else."""


class WrongBase(WeightRelayError):
    """A delta was made against other weights than these."""


class NoSpace(WeightRelayError):
    """A disk or the shared memory is full."""


class Missing(WeightRelayError):
    """Every node that was asked has answered, and none holds the thing."""


class Unavailable(WeightRelayError):
    """Too few nodes answered in time. Trying again may work."""


class Declined(Unavailable):
    """A node has answered, and can't do it just now."""


class Unexpected(Unavailable):
    """A stream has brought other tensors than the last one, so its ranks code it again."""


class Cut(Unavailable):
    """A swap has cut a rollout whose tokens could not be returned. A retry would bias samples."""


class BadLog(WeightRelayError):
    """The version log is another cluster's, or has gone backwards."""


class OtherLog(BadLog):
    """A node's data is of another log altogether, so it can't tell whether this one went back."""


class Forbidden(WeightRelayError):
    """These credentials may not do that."""


class Fenced(WeightRelayError):
    """Another publisher has taken over. This one will never commit again."""


class Uncertain(WeightRelayError):
    """A commit could not be confirmed, so the version may or may not have been published."""


class FencedMidway(Fenced, Uncertain):
    """The call had published a version before it was fenced off, and had not finished."""


class Stale(WeightRelayError):
    """The worker refuses new rollouts. The message gives the reason."""


class Rejected(WeightRelayError):
    """The request is the client's fault, and no worker would answer it as it is."""


class LogprobMismatch(WeightRelayError):
    """The workers' engines compute other logprobs from a version than the trainer does."""


class PinRevoked(WeightRelayError):
    """The pinned weights may have changed while they were read. Discard what was made from them."""
