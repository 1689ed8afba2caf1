import json
from contextlib import closing
from pathlib import Path
from typing import Annotated

import typer

from weightrelay.cli.options import AsJson
from weightrelay.files.deltafile import DeltaFile


def run(
    delta: Annotated[Path, typer.Argument(help="A file that `diff` wrote.")],
    as_json: AsJson = False,
) -> None:
    """Check a delta's checksums, and describe it."""
    with closing(DeltaFile(delta)) as file:
        codings = {coding.name.lower(): n for coding, n in sorted(file.count_codings().items())}
    index, layout = file.index, file.index.layout
    if as_json:
        facts = {
            "base_hash": index.base_hash,
            "hash": index.hash,
            "tensors": len(layout.tensors),
            "raw_bytes": layout.size_bytes,
            "size_bytes": file.size_bytes,
            "pieces": len(index.pieces),
            "codings": codings,
        }
        print(json.dumps(facts))
        return
    share = f", {file.size_bytes / layout.size_bytes:.2%} of that" if layout.size_bytes else ""
    print(f"base     {index.base_hash}")
    print(f"result   {index.hash}")
    print(f"weights  {layout.size_bytes:,} bytes in {len(layout.tensors):,} tensors")
    print(f"delta    {file.size_bytes:,} bytes in {len(index.pieces):,} pieces{share}")
    print(f"chunks   {', '.join(f'{n:,} {name}' for name, n in codings.items()) or 'none'}")
