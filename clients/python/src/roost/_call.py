"""The description of one request, without I/O, and the validation of its response."""

from collections.abc import Callable
from dataclasses import MISSING, dataclass, field, fields, is_dataclass, replace
from enum import Enum
from types import UnionType
from typing import Any, Generic, Literal, TypeVar, cast, get_args, get_origin
from urllib.parse import quote_plus

from ._versions import SavedVersions

T = TypeVar("T")
Service = Literal["reader", "writer"]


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
    minimum_versions: SavedVersions | None = None
    """Replaces the client's last-seen versions in `expression`. A response proves them."""
    record_minimums: Callable[[SavedVersions], None] | None = None
    """Receives the minimums that are added to `expression`, before the first attempt."""
    json: dict[str, Any] | None = None
    get_attempt_parameters: Callable[[], dict[str, int]] = dict
    """Called just before each attempt is sent."""
    get_result_versions: Callable[[T], tuple[dict[str, int], dict[str, str]]] | None = None
    """Returns the last-seen versions and tags of a response that has no `versions` field."""
    uses_check_timeout: bool = False
    is_large_batch: bool = False
    """Whether a reader may need longer than the check timeout to load the data."""
    is_retried: bool = True
    is_cleanup: bool = False
    """Whether it ends a write that its caller has given up. A closed client still sends it."""

    def as_single_attempt(self) -> "Call[T]":
        return replace(self, uses_check_timeout=True, is_retried=False)

    def as_cleanup(self) -> "Call[T]":
        """Return the call with one short attempt, because its caller has already given up."""
        return replace(self.as_single_attempt(), is_cleanup=True)


def encode_parameter(value: object) -> str:
    """Return `value` for a URL's query. httpx 0.27.0 would leave a percent sign unescaped."""
    if isinstance(value, Enum):
        value = value.value
    if isinstance(value, bool):
        return "true" if value else "false"
    # Most of an expression's characters stay unescaped, which keeps a wide one within a URL.
    return quote_plus(value if isinstance(value, str) else str(value), safe=":@=(),")


def parse_value(expected: type[T], value: Any) -> T:
    """Convert JSON to a dataclass, list, dict or scalar. A mismatch raises, and is not coerced."""
    container, arguments = get_origin(expected), get_args(expected)
    if is_dataclass(expected):
        types: dict[str, Any] = {
            item.name: item.type
            for item in fields(expected)
            if item.default is item.default_factory is MISSING or item.name in value
        }
        return expected(**{name: parse_value(types[name], value[name]) for name in types})
    if container is UnionType and type(value) in arguments:
        return cast(T, value)
    if type(value) not in (container, expected):
        raise TypeError(f"expected {expected}, got {type(value).__name__}")
    if container:
        found = set(map(type, value.values() if container is dict else value))
        if not found <= {arguments[-1]}:
            raise TypeError(f"expected {expected}, got elements of {found}")
    return cast(T, value)
