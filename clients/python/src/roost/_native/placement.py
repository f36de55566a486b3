"""The readers that hold each id of a segment.

This follows the Java package `io.roost.protocol.placement`, and tests compare the two. It is only a
hint: a reader forwards what it does not hold.
"""

from collections import Counter
from functools import lru_cache, reduce
from itertools import accumulate
from typing import NamedTuple

from .frames import FieldReader

_MASK_64 = 2**64 - 1
_NAME_SLOT_COUNT = 1 << 16
_DENSITY_COUNT = 11
_MIN_SPAN_SHIFT = 4
_ASSIGNMENT_MARKER = 0xFFFF
_OMITTED, _PLAIN, _REFINED = range(3)


class Member(NamedTuple):
    id: str
    address: str
    incarnation: int
    zone: str


class Operand(NamedTuple):
    """Segments with equal values have the same readers."""

    replica_count: int
    shift: int
    """No partition is narrower than 2**shift ids."""
    name_hash: int | None
    """None if the id alone selects the readers."""


class Topology:
    """The members, and their order of choice for every slot."""

    def __init__(self, id: int, fields: FieldReader) -> None:
        self.id = id
        self.members = [
            Member(
                fields.read_string(),
                fields.read_string(),
                fields.read_integer("Q"),
                fields.read_string(),
            )
            for _ in range(fields.read_integer("H"))
        ]
        self._size_shift, self._range_shift, range_count, self._column_count = fields.read_fields(
            "BBHH"
        )
        self._rows = [self._read_row(fields) for _ in range(range_count)]
        self._split_shifts = [0] * range_count
        self._first_slots = list(range(range_count))
        self._slot_shift = self._range_shift
        self._local_shift = 0
        self._seeds = [_hash_text(member.id) for member in self.members]
        self._zones = _index_zones(self.members)
        self._choices: dict[int, list[int]] = {}

    def read_refinement(self, fields: FieldReader) -> None:
        self._local_shift, *self._split_shifts = fields.read_fields(f"B{len(self._rows)}B")
        self._first_slots = [0, *accumulate(1 << shift for shift in self._split_shifts)]
        self._slot_shift -= max(self._split_shifts)
        self._rows = [
            self._read_row(fields) if index else first_row
            for first_row, shift in zip(self._rows, self._split_shifts, strict=True)
            for index in range(1 << shift)
        ]

    def _read_row(self, fields: FieldReader) -> list[int]:
        row = list(fields.read_fields(f"{self._column_count}H"))
        if max(row, default=-1) >= len(self.members):
            raise ValueError(f"the range row {row} exceeds the {len(self.members)} members")
        return row

    def locate_segment(self, name: str, layout: int, rule: tuple[bool, int] | None) -> Operand:
        span_index, density = divmod(~layout, _DENSITY_COUNT) if layout < 0 else (None, layout)
        is_local = span_index is not None and span_index + _MIN_SPAN_SHIFT <= self._local_shift
        is_by_range, replica_count = rule or (is_local, 1)
        replica_count = min(replica_count, len(self.members))
        if is_by_range:
            return Operand(replica_count, self._slot_shift, None)
        shift = min(max(32 - density + self._size_shift, 16), 32)
        return Operand(replica_count, shift, _hash_name(name))

    def find_slot(self, operand: Operand, id: int) -> int:
        if operand.name_hash is not None:
            first_id = id >> operand.shift << operand.shift
            return _mix_bits(operand.name_hash << 32 | first_id) % _NAME_SLOT_COUNT
        index = (id >> self._range_shift) % len(self._split_shifts)
        shift = self._split_shifts[index]
        part: int = (id >> (self._range_shift - shift)) % (1 << shift)
        first_slot: int = self._first_slots[index]
        return _NAME_SLOT_COUNT + first_slot + part

    def list_choices(self, slot: int, count: int) -> list[int]:
        """Return the indexes of the slot's first `count` members, or of all if there are fewer."""
        count = min(count, len(self.members))
        choices = self._choices.get(slot, [])
        if len(choices) < count:
            choices = self._choices[slot] = self._compute_choices(slot, count)
        return choices[:count]

    def _compute_choices(self, slot: int, count: int) -> list[int]:
        """Rendezvous hashing, which takes the zones in turn, extends the slot's row."""
        row = self._rows[slot - _NAME_SLOT_COUNT] if slot >= _NAME_SLOT_COUNT else []
        offset = slot * 0x9E3779B97F4A7C15
        # The scores are signed, so flipping the sign bit gives their order.
        scores = [_mix_bits((seed + offset) & _MASK_64) ^ (1 << 63) for seed in self._seeds]
        counts_by_zone = Counter(self._zones[index] for index in row)
        turns = {}
        for index in sorted(range(len(scores)), key=scores.__getitem__, reverse=True):
            if index not in row:
                turns[index] = counts_by_zone[self._zones[index]]
                counts_by_zone[self._zones[index]] += 1
        return (row + sorted(turns, key=turns.__getitem__))[:count]


class Assignment(NamedTuple):
    epoch: int
    topology: Topology
    rules: dict[str, tuple[bool, int]]
    """Whether a segment is placed by range, and its replica count."""

    def locate_segment(self, name: str, layout: int) -> Operand:
        return self.topology.locate_segment(name, layout, self.rules.get(name))


def decode_assignment(payload: bytes, known: Topology | None) -> Assignment:
    """Decode the reply to MEMBER_LIST, or raise one of `DECODING_ERRORS`."""
    fields = FieldReader(payload)
    marker, epoch, _, topology_id, form = fields.read_fields("HIfQB")
    topology = Topology(topology_id, fields) if form in (_PLAIN, _REFINED) else known
    if marker != _ASSIGNMENT_MARKER or topology is None or topology.id != topology_id:
        raise ValueError(f"the assignment has the marker {marker} or an unknown topology")
    rules = {
        fields.read_string(): fields.read_fields("?H") for _ in range(fields.read_integer("H"))
    }
    if fields.read_fields("QBH") != (topology_id, _OMITTED, 0):
        raise ValueError("the assignment has a second placement")
    if form == _REFINED:
        topology.read_refinement(fields)
    return Assignment(epoch, topology, rules)


def _index_zones(members: list[Member]) -> list[int]:
    """A zone with under a third of the largest zone's members counts as the first zone."""
    sizes = Counter(member.zone for member in members)
    zones = sorted(zone for zone, size in sizes.items() if 3 * size >= max(sizes.values()))
    return [zones.index(member.zone) if member.zone in zones else 0 for member in members]


@lru_cache(1 << 16)
def _hash_name(name: str) -> int:
    """Java's `String.hashCode`."""
    return reduce(lambda hash, byte: (31 * hash + byte) & 0xFFFFFFFF, name.encode(), 0)


def _hash_text(text: str) -> int:
    code_units = memoryview(text.encode("utf-16-le")).cast("H")
    return reduce(lambda hash, unit: _mix_bits((hash + unit) & _MASK_64), code_units, 0)


def _mix_bits(value: int) -> int:
    """The SplitMix64 finalizer."""
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & _MASK_64
    value = (value ^ value >> 27) * 0x94D049BB133111EB & _MASK_64
    return value ^ value >> 31
