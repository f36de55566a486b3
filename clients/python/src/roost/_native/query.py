"""Expressions with their last-seen versions, encoded once for many checks."""

import re
import struct
from typing import TYPE_CHECKING, NamedTuple

from .._versions import (
    BUCKET_OPERAND,
    LastSeenVersions,
    SavedVersion,
    SavedVersions,
    list_unpinned_names,
    needs_proofs,
    require_versions,
)
from . import frames

if TYPE_CHECKING:
    from .router import Route

_KNOWN_SYNTAX = re.compile(r"[A-Za-z0-9._:@>=~(), \t\r\n-]*")
_NAME = re.compile(rf"{BUCKET_OPERAND}|([^\s()@]+)[^\s()]*")
_KEYWORDS = ("AND", "XOR", "OR", "EXCLUDING")
_VERSION_LENGTH = 17
_NO_MINIMUM = [SavedVersion(0)]
_TAGS_BIT = 0x8000
_MAX_CACHED_OPERAND_COUNT = 100_000


class ReplyVersions(NamedTuple):
    encoding: bytes
    numbers: dict[str, int]
    tags: dict[str, str]


class Expression:
    """What the queries of one expression share while its versions change."""

    def __init__(self, text: str) -> None:
        self.text = text
        self.has_known_syntax = bool(_KNOWN_SYNTAX.fullmatch(text))
        tokens = filter(None, _NAME.findall(text))
        self.names = list(dict.fromkeys(name for name in tokens if name.upper() not in _KEYWORDS))
        self.unpinned_names = list_unpinned_names(text) if "@" in text else self.names
        self.layouts: tuple[int, ...] = ()
        """Of the last reply."""
        self.route: Route | None = None
        self.route_generation = 0


class Query:
    """The part of a CONTAINS request before its ids, and the decoder of its replies' versions."""

    def __init__(
        self,
        expression: Expression,
        last_seen: LastSeenVersions,
        minimums: SavedVersions,
        is_exact: bool = False,
    ) -> None:
        """With `is_exact`, `minimums` has the one version to read of each segment."""
        self.expression = expression
        self.minimums = minimums
        self.revision = -1
        """Of the last-seen versions, when they were last found to equal `minimums`."""
        self.flags = frames.TAG_FLAGS | (frames.EXACT_VERSIONS_FLAG if is_exact else 0)
        self.encoding = self._encode_query() if expression.has_known_syntax else b""
        """Empty if only HTTP can send the query, prove its minimums, or report what is wrong."""
        self.versions = ReplyVersions(b"", {}, {})
        """Of the last reply."""
        self._last_seen = last_seen

    def _encode_query(self) -> bytes:
        if needs_proofs(self.expression.text, self.minimums):
            return b""
        # The frame holds one version of each segment, so the text seldom changes.
        others = {name: saved[:-1] for name, saved in self.minimums.items() if len(saved) > 1}
        text = self.expression.text
        source = (require_versions(text, others) if others else text).encode()
        versions = [self.minimums.get(name, _NO_MINIMUM)[-1] for name in self.expression.names]
        values = [number for number, _ in versions] + [int(tag or "0", 16) for _, tag in versions]
        layout = f"<H{len(source)}sH{len(values)}Q"
        try:
            return struct.pack(layout, len(source), source, len(values), *values)
        except struct.error:
            return b""

    def record_versions(self, payload: bytes) -> tuple[int, ...]:
        """Make the versions at the start of a reply last-seen versions, and return the layouts."""
        names = self.expression.names
        count, *fields = struct.unpack_from("<H" + "Qb8s" * len(names), payload)
        if count != _TAGS_BIT + len(names):
            raise ValueError(f"expected the tagged versions of {len(names)} segments")
        numbers = dict(zip(names, fields[::3], strict=True))
        tags = {name: tag[::-1].hex() for name, tag in zip(names, fields[2::3], strict=True)}
        # A version that was the only minimum is a last-seen version already, or has been replaced.
        new_numbers = {
            name: number
            for name, number in numbers.items()
            if self.minimums.get(name) != [(number, tags[name])]
        }
        if new_numbers:
            new_tags = {name: tags[name] for name in new_numbers}
            self._last_seen.record_response(new_numbers, new_tags, self.minimums)
        self.versions = ReplyVersions(payload[: 2 + _VERSION_LENGTH * len(names)], numbers, tags)
        return tuple(fields[1::3])

    def record_tombstones(self, numbers: dict[str, int]) -> None:
        self._last_seen.record_response(numbers, dict.fromkeys(numbers, "f" * 16), self.minimums)


class QueryCache:
    """Thread-safe, because every step is atomic and a lost entry is created again."""

    def __init__(self, last_seen: LastSeenVersions) -> None:
        self._last_seen = last_seen
        self._queries: dict[str, Query] = {}
        self._operand_count = 0

    def get_query(self, text: str) -> Query:
        """Return a query that requires all versions which were seen before this call."""
        query = self._queries.get(text)
        revision = self._last_seen.revision
        if query is not None and query.revision == revision:
            return query
        expression = query.expression if query else self._parse_expression(text)
        minimums = self._last_seen.select_versions(expression.unpinned_names)
        if query is None or query.minimums != minimums:
            query = Query(expression, self._last_seen, minimums)
        query.revision = revision
        self._queries[text] = query
        return query

    def _parse_expression(self, text: str) -> Expression:
        expression = Expression(text)
        self._operand_count += len(expression.names) + 1
        if self._operand_count > _MAX_CACHED_OPERAND_COUNT:
            self._queries, self._operand_count = {}, 0
        return expression
