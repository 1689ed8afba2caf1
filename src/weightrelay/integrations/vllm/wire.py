"""The names and messages that a worker and its vLLM server exchange.

Both sides import this module, and neither imports the other's. A server that the user has started
may outlive an upgrade of its worker, so a change of meaning here needs a new `PROTOCOL`.
"""

import hashlib

import msgspec

PROTOCOL = 4

# These put weightrelay into a server, through its command line.
RANK = "weightrelay.integrations.vllm.rank.Rank"
CPU_WORKER = "weightrelay.integrations.vllm.cpu_rank.TidyCpuWorker"
UNPACKED_CPU_WORKER = "weightrelay.integrations.vllm.cpu_rank.UnpackedCpuWorker"
FLAGS = (
    *("--middleware", "weightrelay.integrations.vllm.door.Door"),
    *("--worker-extension-cls", RANK),
    "--enable-scale-out",  # for the routes that tokenize and decode: see `answers`
)
# The load format of a server that reads weights as it starts, and the variable with their path.
START_ON = "weightrelay_start_on"
# Unless this is 0, vLLM quantizes blocks of FP8 again for DeepGEMM, to powers of two for scales.
E8M0_VARIABLE = "VLLM_USE_DEEP_GEMM_E8M0"

# The routes of `door`.
DESCRIBE = "/weightrelay/describe"
PREPARE = "/weightrelay/prepare"
COMPARE_FILES = "/weightrelay/compare-files"
FIT = "/weightrelay/fit"
REFERENCE = "/weightrelay/reference"
CHECKSUMS = "/weightrelay/checksums"
TENSORS = "/weightrelay/tensors"
UNMOVED = "/weightrelay/unmoved"
UNTESTED = "/weightrelay/untested"
CHECKED = "/weightrelay/checked"
VERDICT = "/weightrelay/verdict"
STAGE = "/weightrelay/stage"
SUFFICES = "/weightrelay/suffices"

# The routes of `gate`.
LOAD = "/weightrelay/load"
HELD = "/weightrelay/held"
ABORT = "/weightrelay/abort"
END_TOKEN = "/weightrelay/end-token"
IS_SPLIT = "/weightrelay/is-split"
UNSKIPPED = "/weightrelay/unskipped"

WORKER_HEADER = "x-weightrelay-worker"
EPOCH_HEADER = "x-weightrelay-epoch"
STEP_TIMEOUT_HEADER = "x-weightrelay-step-timeout-s"
TOKEN_HEADER = "x-weightrelay-load"
ACROSS_HEADER = "x-weightrelay-across-versions"

# The server has its load, but a step stands still. That may be a hang, or a kernel being compiled.
STALLED = 202
# The load ran to its end and the server is sound, but the weights were not the model's.
UNFIT = 422
# Another worker is using the server.
TAKEN = 423

# In place of a load's path: keep the weights of the start, or load those of the server's folder.
AS_STARTED, OWN_FOLDER = "/?as-started", "/?own-folder"
HALVED = "?halved"  # after a load's path: a rank then loads half of each value
# In an adapter's configuration, this key gives the weight that each layer's factors adapt.
TARGETS = "weightrelay_targets"
NO_PLACE = "it takes no LoRA on"  # A rank begins that refusal with these words.

IS_PROBE = "weightrelay_probe"  # in `vllm_xargs` of the self-check's request
# The API server leaves out an image that it believes the core to have, and a load makes the two
# forget theirs one after the other. vLLM mends that for whoever asks again.
MEDIA_LOST = "it failed a prompt with an image or a sound before the first token"
# Each choice's spans, by its index. It is a field of a whole reply. In a stream it is an event of
# its own, which comes before the last chunk of those choices.
NOTED = "weightrelay_spans"

RESUMED = "weightrelay_resumed"  # in `vllm_xargs`: the tokens that a request draws again


class Description(msgspec.Struct, frozen=True):
    """What a server tells its worker about how it was started, and what it holds."""

    protocol: int
    server_id: str = ""  # No other start has it.
    fault: str | None = None  # why no worker may use it
    model: str = ""  # its name in requests
    unknown_settings: list[str] = []  # which only the operator can vouch for
    doubt: str | None = None  # why it can't tell which small files it has read
    config: bytes = b"{}"  # config.json
    dtype: str = ""
    has_own_tokenizer: bool = False  # from elsewhere than its folder, or none
    lora_rank: int = 0  # that it has room for
    takes_experts_lora: bool = False
    setup_hash: str = ""  # of its packages, its arguments and its configuration
    folder_hash: str = ""  # which tells one set of weights from another
    began_on_dummies: bool = False
    has_quantized_cache: bool = False
    takes_images: bool = False
    longest_refused: int = 0  # prompt, for its rotary frequencies
    # These change.
    epoch: str = ""
    weights: str = ""  # "own" or "dummy", as it started; "loading", "loaded" or "broken"
    is_checked: bool = False


class Outcome(msgspec.Struct, frozen=True):
    """The reply to a load that has fitted."""

    conditions: str | None = None  # as `Conditions` in JSON, unless the last load's still stand
    refusal: str = ""  # why the ranks have loaded in full, if the order asked for something else


def public_name(token: str) -> str:
    """Returns all that a server tells of a load's token. Whoever had the server's key and knew the
    token could load other weights under it, and so under a version's tag."""
    return token and hashlib.sha256(token.encode()).hexdigest()
