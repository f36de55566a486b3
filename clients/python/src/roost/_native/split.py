"""Splits the ids of a batch by endpoint, and restores the order of their answers."""

import sys
from array import array
from collections.abc import Callable
from itertools import accumulate
from typing import NamedTuple

from .endpoint import Endpoint
from .router import Route

# NumPy takes an eighth of the time for each id, after a fixed cost of about this many.
_MIN_VECTORIZED_COUNT = 100


class Split(NamedTuple):
    parts: dict[Endpoint | None, "array[int]"]
    join_members: Callable[[list[bytes]], bytes]
    """Takes the answers of the parts, in their order."""


def split_ids(route: Route, ids: "array[int]") -> Split:
    if route.shift == 32 or not ids:
        return Split({route[0]: ids}, b"".join)
    # Importing it would add a tenth of a second to a program that has no other use for it.
    if len(ids) >= _MIN_VECTORIZED_COUNT and sys.modules.get("numpy"):
        return _split_with_numpy(route, ids)
    shift = route.shift
    endpoints = [route[id >> shift] for id in ids]
    parts = {endpoint: array("I") for endpoint in set(endpoints)}
    if len(parts) == 1:
        return Split({endpoints[0]: ids}, b"".join)
    for endpoint, id in zip(endpoints, ids, strict=True):
        parts[endpoint].append(id)

    def join_members(members: list[bytes]) -> bytes:
        iterators = dict(zip(parts, map(iter, members), strict=True))
        return bytes(map(next, map(iterators.__getitem__, endpoints)))

    return Split(parts, join_members)


def _split_with_numpy(route: Route, ids: "array[int]") -> Split:
    import numpy

    values = numpy.frombuffer(ids, numpy.uint32)
    keys = values >> route.shift
    table = numpy.frombuffer(route.get_number_table(), numpy.uint16)
    numbers = table.take(keys)
    if not numbers.all():
        route.add_numbers(set(keys[numbers == 0].tolist()))
        numbers = table.take(keys)
    order = numbers.argsort(kind="stable")
    sorted_ids = array("I", values.take(order).tobytes())
    ends = list(accumulate(numpy.bincount(numbers).tolist()))
    bounds = zip(route.endpoint_numbers, ends, ends[1:], strict=False)
    parts = {endpoint: sorted_ids[start:end] for endpoint, start, end in bounds if start < end}

    def join_members(members: list[bytes]) -> bytes:
        joined = numpy.empty(len(ids), numpy.uint8)
        joined[order] = numpy.frombuffer(b"".join(members), numpy.uint8)
        return joined.tobytes()

    return Split(parts, join_members)
