"""What a repeat of a load must know about the earlier calls with its load id."""

import threading
import time
import zlib
from collections import OrderedDict
from dataclasses import dataclass, field
from io import BytesIO

from ._ids import IdInput
from ._process_local import ProcessLocal
from .options import LoadOptions

_MAX_UNSETTLED_LOADS = 100_000


@dataclass(slots=True)
class UnsettledLoad:
    """Shared by the calls of one load id.

    A call writes each fact before it acts on it, because a cancelled call may not have unwound when
    its repeat begins.
    """

    seen_version: int
    """The client's last-seen version at the first call."""
    start_time: float = field(default_factory=time.monotonic)
    sent_options: list[LoadOptions] = field(default_factory=list)
    """One entry for each call that is sending attempts or may have published."""
    _row_count: int = 0
    _partial_read: tuple[int, int] | None = None
    """The length and CRC-32 of the text that an unfinished read has produced."""
    _unfinished_source: object = None

    def read_ids(self, ids: IdInput, expected_row_count: int | None) -> tuple[bytes, int]:
        """Return the ids as text, and their count. Refuse the rest of a consumed iterator."""
        if ids.is_single_use and ids.source is self._unfinished_source:
            raise _create_consumed_error("an earlier call has read part of this iterator")
        self._unfinished_source = ids.source
        buffer = BytesIO()
        try:
            buffer.writelines(b"%d\n" % value for value in ids.values)
        except BaseException:
            if buffer.tell() > 0:
                self._unfinished_source = None
                if ids.is_single_use and self._partial_read is None:
                    self._partial_read = (buffer.tell(), zlib.crc32(buffer.getvalue()))
            raise
        self._unfinished_source = None
        text = buffer.getvalue()
        row_count = text.count(b"\n")
        may_be_partial = ids.is_single_use and row_count != expected_row_count
        if may_be_partial and row_count < self._row_count:
            raise _create_consumed_error(
                f"it has {row_count} rows, but an earlier call read {self._row_count}"
            )
        if may_be_partial and self._partial_read is not None:
            length, checksum = self._partial_read
            if zlib.crc32(memoryview(text)[:length]) != checksum:
                raise _create_consumed_error("it does not begin as that of an interrupted call did")
        self._row_count, self._partial_read = row_count, None
        return text, row_count


class UnsettledLoads:
    """A client's latest loads that have neither succeeded nor had a conflict. Thread-safe."""

    def __init__(self) -> None:
        self._lock = ProcessLocal(threading.Lock)
        self._loads: OrderedDict[tuple[str, str], UnsettledLoad] = OrderedDict()

    def register_load(self, segment: str, load_id: str, load: UnsettledLoad) -> UnsettledLoad:
        """Return the entry of an earlier call, or else store and return `load`."""
        with self._lock.get_value():
            load = self._loads.setdefault((segment, load_id), load)
            if len(self._loads) > _MAX_UNSETTLED_LOADS:
                self._loads.popitem(last=False)
            return load

    def settle_load(self, segment: str, load_id: str) -> None:
        with self._lock.get_value():
            self._loads.pop((segment, load_id), None)


def _create_consumed_error(evidence: str) -> ValueError:
    return ValueError(
        f"ids may be the rest of a consumed iterator: {evidence}. "
        "Repeat this load_id with all ids, such as in a list"
    )
