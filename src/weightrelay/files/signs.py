"""Finds what the names, the index and the metadata of some files say about their being whole.

These are only signs. `files.whole` heeds them where no configuration settles the question.
"""

import re
from collections import defaultdict
from collections.abc import Mapping
from itertools import islice
from pathlib import Path

from weightrelay.files.checkpoint import NUMBERED, Checkpoint, matching, names_a_rank, names_of
from weightrelay.weights.difference import some_of
from weightrelay.weights.header import Header
from weightrelay.weights.layout import Layout

_MOST_NAMED = 20  # missing shards


def sign_of_a_gap(checkpoint: Checkpoint, layout: Layout) -> str | None:
    """Return what shows that a tensor or a whole shard of an indexed checkpoint is missing."""
    if checkpoint.index is None:
        return None
    listed, index = checkpoint.index.weight_map, checkpoint.index_path
    if missing := [name for name in listed if name not in layout.numbers]:
        return f"{index} lists {some_of(missing)}, which no shard has"
    series = defaultdict[tuple[Path, str, str], dict[int, int]](dict)  # each number, and its digits
    for shard in checkpoint.shards:
        if found := NUMBERED.search(shard.name):
            around = shard.name[: found.start(1)], shard.name[found.end(1) :]
            series[shard.parent, *around][int(found[1])] = len(found[1])
    for (folder, before, after), digits in series.items():
        count = int(re.findall("[0-9]+", after)[0])
        # Some exporters count from 0, and of those some end at the count and some before it.
        numbers = range(1, count + (0 not in digits))
        absent = islice((it for it in numbers if it not in digits), _MOST_NAMED)
        names = [f"{before}{it:0{min(digits.values())}}{after}" for it in absent]
        ends = (f"{before}{it:0{min(digits.values())}}{after}" for it in {0, count} - digits.keys())
        names += [it for it in ends if it not in names and (folder / it).exists()]
        elsewhere = {it.name for it in checkpoint.shards}  # A series may go on in a subfolder.
        if omitted := [it for it in names if it not in elsewhere]:
            return f"{index} leaves out {some_of(omitted)}"
    return None


def sign_of_one_rank(
    checkpoint: Checkpoint, headers: Mapping[Path, Header], layout: Layout
) -> tuple[Path, str] | None:
    """Return a file that seems to be what one rank has saved, and what shows that.

    Such a file has the model's names and only some of its rows. Nothing says how many ranks there
    were, so even all the files that are here can't be joined with certainty.
    """
    has_experts = any("expert" in tensor.name for tensor in layout.tensors)
    for shard in checkpoint.shards:
        for path in names_of(shard):
            if names_a_rank(path.name, has_experts) or _is_among_ranks(path.parent, has_experts):
                return shard, "by its name"
    # torch.distributed.checkpoint marks all of its files, even those of an unsharded save. Only an
    # index that counts every rank's bytes tells the two apart.
    facts = checkpoint.index.metadata if checkpoint.index else None
    if (facts or {}).get("total_size") != layout.size_bytes:
        for shard, header in headers.items():
            if b'"DCP_SHARDING_INFO"' in header.encoded:
                return shard, "by its metadata"
    return None


def _is_among_ranks(folder: Path, has_experts: bool) -> bool:
    """Tell folders such as mp_rank_00 and mp_rank_01 from that of a run, such as llama-tp8."""
    if not has_experts and re.fullmatch("ep[-_]?[0-9]+", folder.name):  # It counts epochs.
        return False
    if not re.fullmatch(r"([tpem]p[-_]?)?rank[-_0-9]+|([tpem]p[-_]?[0-9]+[-_]?)+", folder.name):
        return False
    names = [it.name for it in matching(folder.parent, [re.sub("[0-9]+", "[0-9]*", folder.name)])]
    return len(names) > 1 and not _is_a_sweep(names)


def _is_a_sweep(names: list[str]) -> bool:
    """Recognise a sweep over LoRA's rank or a degree of parallelism. Ranks leave no such gaps."""
    found = [re.fullmatch(r"[a-z]+[-_]?([1-9][0-9]*)(\D.*)?", it) for it in names]
    numbers = {int(it[1]) for it in found if it}
    return all(found) and max(numbers) - min(numbers) >= len(numbers)
