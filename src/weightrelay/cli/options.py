"""Options that several verbs share."""

from pathlib import Path
from typing import Annotated

import typer

Config = Annotated[
    Path, typer.Option("--config", envvar="WEIGHTRELAY_CONFIG", help="The cluster's cluster.toml.")
]
Name = Annotated[str, typer.Option("--name", help="This node's name in the configuration.")]
AsJson = Annotated[bool, typer.Option("--json", help="Print JSON.")]
DataRoot = Annotated[
    Path | None,
    typer.Option(help="Holds a folder for each node.", show_default="data, beside the file"),
]
Threads = Annotated[int | None, typer.Option(min=1, help="Default: every core.")]
WeightsPath = Annotated[
    Path, typer.Argument(help="A Hugging Face folder, a safetensors file, or an index of shards.")
]
# Proves that a copy is whole, even where its files' times can't. It is off since it needs the
# original's hash, and reads the weights once more. Give it for whatever was copied over an older
# checkpoint. See journal/folders.md.
KnownHash = Annotated[
    str | None,
    typer.Option("--hash", help="Refuse new weights that lack this hash, from `weightrelay hash`."),
]
# Skips the check that the tensors are all of a model. It is off since one rank's file has the
# model's names, and would be served as the model. Give it for a whole model that can't be checked
# against its config.json. See journal/whole-checkpoints.md.
Whole = Annotated[
    bool, typer.Option("--whole", help="Give your word that these weights are the whole model.")
]

# For a worker that joins, and so is in no configuration.
Region = Annotated[
    str | None, typer.Option(envvar="WEIGHTRELAY_REGION", help="Join this region, unlisted.")
]
OwnName = Annotated[
    str | None,
    typer.Option("--name", show_default="$WEIGHTRELAY_NAME, or the host's", help="The node's."),
]
OwnAddress = Annotated[
    str | None,
    typer.Option(
        "--address",
        envvar="WEIGHTRELAY_ADDRESS",
        help="HOST:PORT, HOST or :PORT, where the region reaches a worker that joins.",
        show_default="the one that faces the relays, port 7402",
    ),
]

# For a host that holds a part of the model.
Replica = Annotated[
    str | None,
    typer.Option(envvar="WEIGHTRELAY_REPLICA", help="Serve one model with this replica's hosts."),
]
LayerPart = Annotated[
    str | None,
    typer.Option(metavar="I/N", envvar="WEIGHTRELAY_PART", help="Hold pipeline stage I of N."),
]
TensorPattern = Annotated[
    str | None,
    typer.Option(
        metavar="REGEX", envvar="WEIGHTRELAY_TENSORS", help="Hold the tensors that match."
    ),
]
