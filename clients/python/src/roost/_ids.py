"""The validation and encoding of ids."""

import operator
import sys
from array import array
from collections.abc import Iterable, Iterator, Mapping, Sized
from contextlib import suppress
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


def check_id(id: SupportsIndex) -> int:
    """Return `id` as an integer, or raise TypeError or ValueError."""
    if type(id) is int and 0 <= id <= MAX_ID:
        return id
    return next(_iterate_ids([id]))


def pack_ids(ids: Iterable[SupportsIndex]) -> "array[int]":
    """Check and copy `ids`. Lists and NumPy arrays take no step in Python for each id."""
    checked_ids = check_ids(ids)
    numpy = sys.modules.get("numpy")
    dtype: Any = getattr(ids, "dtype", None)
    # Any invalid id is left to `checked_ids`, which reports it.
    if type(ids) is list and set(map(type, ids)) <= {int}:
        with suppress(OverflowError):
            return array("I", ids)
    elif (
        dtype is not None
        and numpy
        and isinstance(dtype, numpy.dtype)
        and dtype.kind in "iu"
        and not _is_masked(ids)
    ):
        values = numpy.asarray(ids)
        packed = values.astype(numpy.uint32)
        if (packed == values).all():
            return array("I", packed.tobytes())
    return array("I", checked_ids)


def _is_masked(ids: object) -> bool:
    return hasattr(ids, "fill_value")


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
