"""How `status`, `log` and `explain` print."""

import msgspec
from rich.console import Console
from rich.filesize import decimal
from rich.table import Column, Table

UNKNOWN = "-"


def console() -> Console:
    """Nodes' words are never taken for markup. Into a pipe, lines aren't wrapped."""
    width = None if Console().is_terminal else 1000
    return Console(markup=False, highlight=False, emoji=False, width=width)


def table(*headers: str) -> Table:
    """A header that begins with `>` is that of a column of numbers. Only the last column wraps."""
    columns = [
        Column(name.lstrip(">"), justify="right" if name.startswith(">") else "left", no_wrap=True)
        for name in headers
    ]
    columns[-1].no_wrap, columns[-1].overflow = False, "fold"
    return Table(*columns, box=None, pad_edge=False, header_style="dim")


def show(*parts: object) -> None:
    out = console()
    with out.capture() as captured:
        out.print(*parts, sep="\n")
    print("\n".join(line.rstrip() for line in captured.get().splitlines()))


def show_json(record: object, *, indent: int = 2) -> None:
    print(msgspec.json.format(msgspec.json.encode(record), indent=indent).decode(), flush=True)


def warn_of(unheard: list[str]) -> None:
    if relays := ", ".join(dict.fromkeys(unheard)):
        print(f"\nA + leaves out any workers of {relays}, from which there are no times.")


def at_least(figure: object, unheard: list[str]) -> str:
    return f"{figure}+" if unheard and figure != UNKNOWN else str(figure)


def seconds(time_s: float | None) -> str:
    if time_s is None:
        return UNKNOWN
    if time_s >= 600:
        return f"{time_s / 3600:.1f} h" if time_s >= 7200 else f"{time_s / 60:.0f} min"
    return f"{time_s:.2f} s" if time_s < 10 else f"{time_s:.0f} s"


def size(size_bytes: int | None) -> str:
    return UNKNOWN if size_bytes is None else decimal(size_bytes)
