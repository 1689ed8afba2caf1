"""The worst values that a message's type admits, found from the type alone.

`mutator.py` tests that decoders refuse what is malformed. These values pass the decoder, and so
reach the code that uses them. A new message or field needs no change here.
"""

import contextlib
import functools
import math
import random
import re
from collections.abc import Iterator
from typing import Any

import msgspec
from msgspec import inspect

from weightrelay.errors import Corrupt

Path = tuple[str | int, ...]

TEXTS = [
    *("", " ", "\0", "\n", "a\r\nb: c", "\x1b[2J", "\x9b2J", "\u202e", "é" * 30, "\U0001f4a5"),
    *('" level=error x="', "%s%d%n", "{0}{x}", "[/bold]", "<script>", "\\", "../..", "a@b", "²"),
    *("x" * 64, "x" * 300, "x" * 5000),
    # Addresses, for whichever of them a pattern lets through. None leads off this machine.
    *("[..]:1", "[.]:1", "[:]:1", f"[{'a' * 64}]:1", "[::1]:1", "[::]:0", "[::ffff:127.0.0.1]:1"),
    *("[127.0.0.1]:1", "127.0.0.1:1", "127.0.0.1:0", "127.0.0.1:99999", "127.1:1", "0:1"),
]
# Words that the code acts on are as likely to lead somewhere new as odd ones.
WORDS = ["serving", "stale", "stopped", "up", "commit", "cross", "receive", "us-worker-1"]
_INTEGERS = [0, 1, 2, 3, -1, 1 << 31, 1 << 53, (1 << 63) - 1, (1 << 64) - 1, -(1 << 63)]
_FLOATS = [0.0, 5e-324, 1.0, -1.0, 1e308, -1e308, math.inf, -math.inf, math.nan]
_LENGTHS = [0, 1, 2, 3, 8]
_UNLIMITED_BYTES, _UNLIMITED_ITEMS = 100_000, 100  # for a field that has no limit of its own

_type_info = functools.cache(inspect.type_info)


def draw(kind: Any, rng: random.Random) -> Any:
    """A whole message of this type."""
    while True:
        with contextlib.suppress(Corrupt, msgspec.ValidationError):
            return msgspec.convert(_draw(inspect.type_info(kind), rng), kind)


def largest(kind: Any, rng: random.Random) -> Any:
    """A whole message with every field at its limit. Its names and nonces are new each time."""
    return msgspec.convert(_largest(_type_info(kind), rng), kind)


def distort(message: msgspec.Struct, rng: random.Random) -> tuple[Any, str]:
    """Replaces one field, at any depth, and names it. The rest stays true, so the lie is used."""
    kind = type(message)
    fields: dict[str, list[tuple[Path, inspect.Type]]] = {}
    for name, path, info in _fields(message, inspect.type_info(kind), kind.__name__, ()):
        fields.setdefault(name, []).append((path, info))
    while fields:
        name = rng.choice(list(fields))
        path, info = rng.choice(fields[name])
        with contextlib.suppress(Corrupt, msgspec.ValidationError):
            value = _draw(info, rng)
            lie = msgspec.msgpack.encode(_replaced(message, path, value))
            return msgspec.msgpack.decode(lie, type=kind), name
    return message, kind.__name__


def _fields(
    value: Any, info: inspect.Type, name: str, path: Path
) -> Iterator[tuple[str, Path, inspect.Type]]:
    if path:
        yield name, path, info
    for option in info.types if isinstance(info, inspect.UnionType) else [info]:
        if isinstance(option, inspect.StructType) and isinstance(value, option.cls):
            for field in option.fields:
                inner = getattr(value, field.name)
                yield from _fields(inner, field.type, f"{name}.{field.name}", (*path, field.name))
        elif isinstance(option, inspect.NamedTupleType) and isinstance(value, option.cls):
            for index, field in enumerate(option.fields):
                inner = getattr(value, field.name)
                yield from _fields(inner, field.type, f"{name}.{field.name}", (*path, index))
        elif isinstance(option, inspect.CollectionType) and isinstance(value, list | tuple):
            for index, item in enumerate(value):
                yield from _fields(item, option.item_type, f"{name}[]", (*path, index))


def _replaced(whole: Any, path: Path, value: Any) -> Any:
    if not path:
        return value
    step, rest = path[0], path[1:]
    if isinstance(step, int):
        return [*whole[:step], _replaced(whole[step], rest, value), *whole[step + 1 :]]
    return msgspec.structs.replace(whole, **{step: _replaced(getattr(whole, step), rest, value)})


def _draw(info: inspect.Type, rng: random.Random) -> Any:
    """As lists, dicts and scalars."""
    match info:
        case inspect.Metadata():
            return _draw(info.type, rng)
        case inspect.UnionType():
            options = [each for each in info.types if not isinstance(each, inspect.NoneType)]
            return _draw(rng.choice(info.types if rng.random() < 0.3 else options), rng)
        case inspect.NoneType():
            return None
        case inspect.BoolType():
            return rng.random() < 0.5
        case inspect.LiteralType():
            return rng.choice(info.values)
        case inspect.EnumType():
            return rng.choice(list(info.cls)).value
        case inspect.IntType():
            return rng.choice(_within(info, _INTEGERS))
        case inspect.FloatType():
            return float(rng.choice(_within(info, _FLOATS)))
        case inspect.StrType():
            return rng.choice(_admitted(info, rng.choice([TEXTS, TEXTS + WORDS * 9])))
        case inspect.BytesType() | inspect.ByteArrayType() | inspect.MemoryViewType():
            size = _length(info, rng)
            return rng.choice([bytes(size), b"\xff" * size, rng.randbytes(size)])
        case inspect.TupleType():
            return [_draw(item, rng) for item in info.item_types]
        case inspect.NamedTupleType():
            return [_draw(field.type, rng) for field in info.fields]
        case inspect.CollectionType():
            return [_draw(info.item_type, rng) for _ in range(_length(info, rng))]
        case inspect.DictType():
            count = _length(info, rng)
            return {_draw(info.key_type, rng): _draw(info.value_type, rng) for _ in range(count)}
        case inspect.StructType():
            return _as_encoded(info, [_draw(field.type, rng) for field in info.fields])
    raise NotImplementedError(f"teach the fuzzer to make {info}")


def _largest(info: inspect.Type, rng: random.Random) -> Any:
    match info:
        case inspect.Metadata():
            return _largest(info.type, rng)
        case inspect.UnionType():
            options = [each for each in info.types if not isinstance(each, inspect.NoneType)]
            return _largest(rng.choice(options), rng)
        case inspect.IntType():
            most = min(max(_within(info, _INTEGERS)), (1 << 63) - 1)
            return most - rng.getrandbits(30) * (most > 1 << 32)
        case inspect.FloatType():
            return float(max(it for it in _within(info, _FLOATS) if math.isfinite(it)))
        case inspect.StrType():
            size = info.max_length or _UNLIMITED_BYTES // 4
            fresh = f"{rng.getrandbits(32):x}".ljust(size, "\U0001f4a5")[:size]
            return max(_admitted(info, [fresh, *TEXTS]), key=len)
        case inspect.BytesType() | inspect.ByteArrayType() | inspect.MemoryViewType():
            return b"\xff" * (info.max_length or _UNLIMITED_BYTES)
        case inspect.TupleType():
            return [_largest(item, rng) for item in info.item_types]
        case inspect.NamedTupleType():
            return [_largest(field.type, rng) for field in info.fields]
        case inspect.CollectionType():
            return [_largest(info.item_type, rng)] * (info.max_length or _UNLIMITED_ITEMS)
        case inspect.DictType():
            keys = (
                _largest(info.key_type, rng) for _ in range(info.max_length or _UNLIMITED_ITEMS)
            )
            return dict.fromkeys(keys, _largest(info.value_type, rng))
        case inspect.StructType():
            return _as_encoded(info, [_largest(field.type, rng) for field in info.fields])
    return _draw(info, rng)


def _as_encoded(info: inspect.StructType, values: list[Any]) -> Any:
    fields = {field.encode_name: it for field, it in zip(info.fields, values, strict=True)}
    tagged = {info.tag_field: info.tag, **fields} if info.tag_field else fields
    return list(tagged.values()) if info.array_like else tagged


def _within(info: inspect.IntType | inspect.FloatType, numbers: list[Any]) -> list[Any]:
    bounds = [each for each in (info.ge, info.le, info.lt and info.lt - 1) if each is not None]
    return [
        number
        for number in [*numbers, *bounds]
        if (info.ge is None or number >= info.ge)
        and (info.gt is None or number > info.gt)
        and (info.le is None or number <= info.le)
        and (info.lt is None or number < info.lt)
    ]


def _admitted(info: inspect.StrType, texts: list[str]) -> list[str]:
    least, most = info.min_length or 0, info.max_length or math.inf
    fitting = [text for text in texts if least <= len(text) <= most]
    admitted = [text for text in fitting if re.search(info.pattern or "", text)]
    assert admitted, f"add some texts that match {info}"
    return admitted


def _length(info: Any, rng: random.Random) -> int:
    longest = info.max_length if info.max_length is not None else 1000
    return max(info.min_length or 0, min(rng.choice(_LENGTHS), longest))
