"""The validation and encoding of ids."""

import operator
from collections.abc import Iterable, Iterator, Mapping, Sized
from typing import Any, SupportsIndex

MAX_ID = 2**32 - 1


def check_ids(ids: Iterable[SupportsIndex]) -> Iterator[int]:
    """Check the type of `ids` now, and each id lazily. Raise TypeError or ValueError."""
    if isinstance(ids, str) or _is_byte_buffer(ids):
        advice = "it holds characters, bytes or booleans; pass a list of the ids"
    elif isinstance(ids, Mapping):
        advice = "pass its keys() or its values()"
    elif getattr(ids, "ndim", 1) != 1 or hasattr(type(ids), "columns"):
        advice = "pass one column"
    else:
        return _iterate_ids(ids)
    raise TypeError(f"ids must be an iterable of integers, not this {type(ids).__name__}: {advice}")


class IdInput:
    """The unread ids of a load."""

    def __init__(self, source: Iterable[SupportsIndex]) -> None:
        self.source = source
        self.values = check_ids(source)
        # An iterable without a length may wrap a cursor, although it is no iterator itself.
        self.is_single_use = isinstance(source, Iterator) or not isinstance(source, Sized)


def _is_byte_buffer(value: Any) -> bool:
    try:
        with memoryview(value) as view:
            return view.itemsize == 1
    except (TypeError, ValueError):
        return False


def _iterate_ids(ids: Iterable[SupportsIndex]) -> Iterator[int]:
    checked_type: type = int
    for value in ids:
        if type(value) is not checked_type:
            # The booleans of array libraries are no instances of bool, but can have __index__.
            if isinstance(value, bool) or "bool" in str(getattr(value, "dtype", "")):
                raise ValueError(f"an id must be an integer, got the boolean {value!r}")
            checked_type = type(value)
        number = operator.index(value)
        if not 0 <= number <= MAX_ID:
            raise ValueError(f"an id must be an integer from 0 to {MAX_ID}, got {value!r}")
        yield number
