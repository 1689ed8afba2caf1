"""This module checks a new version against the previous one, and carries the previous files over.

Every worker is sent the same version, so a mistake in one call, such as the wrong folder or a
forgotten `files=`, would reach every engine at once. So tensors and files are dropped only if the
call asks for that.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from weightrelay.config import Cluster
from weightrelay.errors import BadWeights, Corrupt, Missing, Unavailable
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.labels import inherited
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.publisher.files import without_quantization
from weightrelay.publisher.fp8.quantized import Quantized
from weightrelay.publisher.fp8.scheme import Scheme, check_patterns, has_scales, with_quantization
from weightrelay.publisher.lineage import Lineage
from weightrelay.publisher.ranks.ownership import layout_of
from weightrelay.publisher.tensors import Tensors
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import retry
from weightrelay.runtime.tasks import map_bounded
from weightrelay.runtime.threads import core_count
from weightrelay.storage.chain import Supply, named_manifest
from weightrelay.storage.stores import Stores
from weightrelay.weights.adapter import CONFIG_TENSOR
from weightrelay.weights.difference import Difference, some_of
from weightrelay.weights.layout import Chunk, Layout

Files = dict[str, bytes]

UPDATE_LABEL = "update"  # A trainer that doesn't count steps gives this label instead.
_CHUNKS_AT_ONCE = 4
_WHY_NO_ADAPTER = (
    " To keep the LoRA adapter, give the PEFT model itself and not its state dict, while its"
    " adapter is neither disabled nor merged."
)


@dataclass(frozen=True, slots=True)
class Options:
    """Holds the arguments of a call of `publish`, apart from the tensors. See that method."""

    labels: dict[str, str] = field(default_factory=dict)
    # Sends all the weights, so that the version depends on no older version or older key. It is off
    # since a keyframe is about 66% of the raw size, and far slower to cross the links than a delta.
    # Turn it on once, after a leak of keys or if the chain is broken. Its gain was not measured.
    # See journal/keyframes.md.
    keyframe: bool = False
    files: Files | None = None
    # Allows tensors to be dropped, or to change shape or dtype (a gain that was not measured). It
    # is off since such a change is usually a mistake, which reaches every engine: publishing an
    # adapter's folder kept vLLM out of service for 150 s. Turn it on for the call that really
    # changes the model. See journal/mistakes.md.
    new_layout: bool = False
    # Carries the last version's files over a change of layout (a gain that was not measured). It is
    # off since the old configuration may not describe the new tensors. Turn it on if you know that
    # it does, as after a change of dtype alone. See journal/mistakes.md.
    keep_files: bool = False
    # Keeps rollouts from coming from an abandoned run that the steps don't reveal, as when there
    # are no steps. That may take 3 more versions and one `lease_s`, even if nothing was abandoned.
    # So None, the default, does it only in a trainer's first call. See journal/policy.md.
    begins_run: bool | None = None
    # Quantises to FP8, which halves the weights and makes a delta about a ninth as large. It is off
    # since rollouts then come from different weights than the trainer's. Turn it on if the engines
    # are to serve FP8. See journal/fp8-quantizing.md.
    scheme: Scheme = ()
    # This corrects the files, whether given or carried over, to describe the live model.
    correct_files: Callable[[Files], Files] | None = None
    is_from_memory: bool = False  # If True, the caller is a trainer, which may have resumed.
    on_disk: TensorFiles | None = None  # the weights, if they are files
    lineage: Lineage | None = None
    if_changed: bool = False  # See `Publisher.submit`.

    @property
    def moment(self) -> str | None:
        """Returns the step and update labels, which show that all ranks publish the same weights.
        It returns None if the call has neither label."""
        given = (f"{it} {self.labels[it]}" for it in ("step", UPDATE_LABEL) if it in self.labels)
        return ", ".join(given) or None


class Previous:
    """Holds the head's manifest and files, which it fetches unless this publisher made them."""

    def __init__(self, supply: Supply, timeout_s: float) -> None:
        self._supply, self._timeout_s = supply, timeout_s
        self._manifest: Manifest | None = None
        self._files: Files | None = None  # the files of `_manifest`, once they are known

    @property
    def known_files(self) -> Files | None:
        return self._files

    def remember(self, manifest: Manifest, files: Files) -> None:
        self._manifest, self._files = manifest, files

    async def check(self, head: Entry | None, layout: Layout, options: Options) -> None:
        """Raises BadWeights if weights of this layout may not follow the head."""
        if head and (self._manifest is None or self._manifest.entry != head):
            await self._fetch_manifest(head, options)
        if self._manifest and options.on_disk:
            options.on_disk.check_all_replaced(self._manifest.labels)
        if self._manifest is None or options.new_layout:
            return
        difference = Difference.between(self._manifest.layout.weights, layout)
        if difference.dropped or difference.reshaped or difference.retyped:
            cause = _WHY_NO_ADAPTER if CONFIG_TENSOR in difference.dropped else ""
            raise BadWeights(
                f"nothing was published: compared with version {self._manifest.version}, this"
                f" {difference}.{cause} If that is meant, say new_layout=True (--new-layout)"
            )

    def labels_for(self, options: Options) -> dict[str, str]:
        """Returns the labels of the next version, whose weights have passed `check`."""
        last = self._manifest.labels if self._manifest else {}
        if options.on_disk is None:
            return inherited(last) | options.labels
        return options.on_disk.arrivals.labels_after(last) | options.labels

    async def files_for(self, layout: Layout, options: Options) -> Files:
        """Returns the files of the next version, whose weights have passed `check`."""
        last, given = self._manifest, options.files
        if last is None or not last.layout.files:
            return given or {}
        if given is not None:
            if given and "config.json" in last.layout.files.keys() - given.keys():
                logger.warning("the files given lack config.json, unlike version %d", last.version)
            return given
        if (differs := last.layout.weights != layout) and not options.keep_files:
            names = f"the files of version {last.version} ({some_of(list(last.layout.files))})"
            if not _keeps_files(last, layout, options):
                logger.warning(
                    "leaving out %s, which describe the old layout. An engine may need them: give"
                    " files=, or say keep_files=True (--keep-files)",
                    names,
                )
                return {}
            logger.warning("keeping %s, though tensors were added: give files= to replace", names)
        if self._files is None:
            self._files = await self._fetch_files(last)
        if differs and has_scales(last.layout.weights) and not has_scales(layout):
            return without_quantization(self._files)
        return self._files

    async def check_files(self, layout: Layout, options: Options) -> None:
        """Raises any error that `files_for` would raise, and logs nothing."""
        if self._manifest and _keeps_files(self._manifest, layout, options):
            await self._fetch_files(self._manifest)

    async def _fetch_manifest(self, head: Entry, options: Options) -> None:
        """Fetches the head's manifest. A lost manifest only gets a warning, unless the call needs
        its files, because the loss must not block the keyframe that would replace the head."""
        try:
            manifest = await retry(lambda: named_manifest(self._supply, head), self._timeout_s)
        except (Missing, Corrupt, Unavailable) as error:
            if options.keep_files:
                raise (Unavailable if isinstance(error, Unavailable) else Missing)(
                    f"can't keep the files of version {head.version} ({error}): publish again, or"
                    " give them in place of keep_files=True (--keep-files)"
                ) from None
            if isinstance(error, Unavailable) and not (options.new_layout and options.keyframe):
                raise Unavailable(
                    f"can't check this against version {head.version} ({error}): publish again, or"
                    " go on unchecked with keyframe=True and new_layout=True"
                    " (--keyframe --new-layout)"
                ) from None
            logger.warning(
                "can't check the layout and files of version %d: %s", head.version, error
            )
        else:
            self._manifest, self._files = manifest, None

    async def _fetch_files(self, manifest: Manifest) -> Files:
        layout = manifest.layout
        contents = {file.name: bytearray(file.size_bytes) for file in layout.files.values()}

        async def fetch(chunk: Chunk) -> None:
            out = memoryview(contents[chunk.tensor.name])[chunk.in_tensor]
            await retry(lambda: self._supply.chunk(manifest, chunk.index, out), self._timeout_s)

        try:
            await map_bounded(
                layout.chunks[layout.weights.chunk_count :], fetch, width=_CHUNKS_AT_ONCE
            )
        except (Missing, Corrupt) as error:
            raise Missing(
                f"the files of version {manifest.version} are lost: give them again, or say"
                f" files={{}} (--no-files) ({error})"
            ) from None
        return {name: bytes(contents[file.name]) for name, file in layout.files.items()}


def _keeps_files(last: Manifest, layout: Layout, options: Options) -> bool:
    is_new = options.new_layout and last.layout.weights != layout
    return options.files is None and (options.keep_files or not is_new)


async def check_without_fencing(cluster: Cluster, weights: Tensors, options: Options) -> None:
    """Checks a version against the head without opening a publisher. Opening one would fence off
    the trainer, which a command that is then refused should not do."""
    if options.scheme:
        weights = Quantized(weights, options.scheme)
    layout = layout_of([weights.holdings])
    if isinstance(weights, Quantized):
        check_patterns(options.scheme, layout)
        with_quantization(options.files or {}, layout, options.scheme)
        await weights.measure(None, core_count())
    timeout_s = cluster.settings.publish_timeout_s
    async with Client(cluster, Keyring(cluster, Role.TRAINER)) as client:
        stores = Stores(cluster, client)
        try:
            state = await stores.quorum_read(timeout_s)
            previous = Previous(stores.supply, timeout_s)
            await previous.check(state.head, layout, options)
            await previous.check_files(layout, options)
        finally:
            await stores.close()
