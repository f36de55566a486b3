"""The description of one request, without I/O, and the validation of its values."""

import operator
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field, fields, is_dataclass
from pathlib import Path
from typing import Any, Generic, Literal, SupportsIndex, TypeVar, cast, get_args, get_origin

T = TypeVar("T")
Service = Literal["reader", "writer"]

MAX_ID = 2**32 - 1


@dataclass(frozen=True)
class Call(Generic[T]):
    """A request. Parameters that are None are omitted."""

    service: Service
    method: str
    path: str
    parse: Callable[[Any], T]
    parameters: dict[str, str | int | float | None] = field(default_factory=dict)
    expression: str | None = None
    """Sent as `q`, in `json` if that is set and otherwise as a parameter."""
    minimum_versions: dict[str, int] | None = None
    """Replaces the client's last-seen versions in `expression`."""
    json: dict[str, Any] | None = None
    content: bytes | Path | None = None


def check_ids(ids: Iterable[SupportsIndex]) -> Iterator[int]:
    """Yield `ids` as integers, or raise TypeError or ValueError."""
    if isinstance(ids, str | bytes | bytearray):
        raise TypeError(f"ids must be an iterable of integers, not {type(ids).__name__}")
    for value in ids:
        number = operator.index(value)
        if isinstance(value, bool) or not 0 <= number <= MAX_ID:
            raise ValueError(f"an id must be an integer from 0 to {MAX_ID}, got {value!r}")
        yield number


def parse_value(expected: type[T], value: Any) -> T:
    """Convert JSON to a dataclass, list, dict or scalar. A mismatch raises, and is not coerced."""
    container, arguments = get_origin(expected), get_args(expected)
    if is_dataclass(expected):
        types: dict[str, Any] = {item.name: item.type for item in fields(expected)}
        return expected(**{name: parse_value(types[name], value[name]) for name in types})
    if type(value) not in (container, expected):
        raise TypeError(f"expected {expected}, got {type(value).__name__}")
    if container:
        found = set(map(type, value.values() if container is dict else value))
        if not found <= {arguments[-1]}:
            raise TypeError(f"expected {expected}, got elements of {found}")
    return cast(T, value)
