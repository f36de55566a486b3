"""Expressions with their last-seen versions, encoded once for many checks."""

import re
import struct
from collections.abc import Sequence
from typing import TYPE_CHECKING, NamedTuple

from .._versions import LastSeenVersions, SavedVersion, SavedVersions, require_versions
from . import frames

if TYPE_CHECKING:
    from .router import Route

_KNOWN_SYNTAX = re.compile(r"[A-Za-z0-9._:@>=~() \t\r\n-]*")
_NAME = re.compile(r"([^\s()@]+)[^\s()]*")
_KEYWORDS = ("AND", "XOR", "OR", "EXCLUDING")
_VERSION = struct.Struct("<QbQ")
_TAGS_BIT = 0x8000
_MAX_CACHED_OPERAND_COUNT = 100_000


class ReplyVersions(NamedTuple):
    encoding: bytes
    numbers: dict[str, int]
    tags: dict[str, str]


class Query:
    """The part of a CONTAINS request before its ids, and the decoder of its replies' versions."""

    def __init__(
        self, expression: str, last_seen: LastSeenVersions, exact: Sequence[SavedVersion] = ()
    ) -> None:
        """Require the last-seen versions, or else the `exact` version of each segment."""
        self.expression = expression
        self._last_seen = last_seen
        self.revision = last_seen.revision
        self._minimums: SavedVersions = {} if exact else last_seen.get_minimums(expression)
        tokens = _NAME.findall(expression)
        self.names = list(dict.fromkeys(name for name in tokens if name.upper() not in _KEYWORDS))
        self.flags = frames.TAG_FLAGS | (frames.EXACT_VERSIONS_FLAG if exact else 0)
        self.encoding = self._encode_query(exact)
        """Empty if only HTTP can send the query, or report what is wrong with it."""
        self.versions = ReplyVersions(b"", {}, {})
        """Of the last reply."""
        self.route: Route | None = None
        self.route_generation = 0

    def _encode_query(self, exact: Sequence[SavedVersion]) -> bytes:
        if not _KNOWN_SYNTAX.fullmatch(self.expression):
            return b""
        # The frame holds one version of each segment, so the text seldom changes.
        versions = exact or [self._minimums.get(name, [SavedVersion(0)])[-1] for name in self.names]
        others = {name: saved[:-1] for name, saved in self._minimums.items()}
        text = require_versions(self.expression, others).encode()
        values = [version.number for version in versions]
        values += (int(version.tag or "0", 16) for version in versions)
        try:
            return struct.pack(
                f"<H{len(text)}sH{len(values)}Q", len(text), text, len(values), *values
            )
        except struct.error:
            return b""

    def record_versions(self, payload: bytes) -> dict[str, int]:
        """Make the versions at the start of a reply last-seen versions, and return the layouts."""
        encoding = payload[: 2 + _VERSION.size * len(self.names)]
        if int.from_bytes(encoding[:2], "little") != _TAGS_BIT + len(self.names):
            raise ValueError(f"expected the tagged versions of {len(self.names)} segments")
        versions = ReplyVersions(encoding, {}, {})
        layouts = {}
        rows = _VERSION.iter_unpack(encoding[2:])
        for name, (number, layouts[name], tag) in zip(self.names, rows, strict=True):
            versions.numbers[name] = number
            versions.tags[name] = f"{tag:016x}"
        self._last_seen.record_response(versions.numbers, versions.tags, self._minimums)
        self.versions = versions
        return layouts

    def record_tombstones(self, numbers: dict[str, int]) -> None:
        self._last_seen.record_response(numbers, dict.fromkeys(numbers, "f" * 16), self._minimums)


class QueryCache:
    """Thread-safe, because every step is atomic and a lost entry is created again."""

    def __init__(self, last_seen: LastSeenVersions) -> None:
        self._last_seen = last_seen
        self._queries: dict[str, Query] = {}
        self._operand_count = 0

    def get_query(self, expression: str) -> Query:
        """Return a query that requires all versions which were seen before this call."""
        query = self._queries.get(expression)
        revision = self._last_seen.revision
        if query is not None and query.revision == revision:
            return query
        if query is not None and not self._last_seen.has_changed(query.names, query.revision):
            query.revision = revision
            return query
        created = Query(expression, self._last_seen)
        self._operand_count += 0 if query else len(created.names) + 1
        if self._operand_count > _MAX_CACHED_OPERAND_COUNT:
            self._queries, self._operand_count = {}, 0
        self._queries[expression] = created
        return created
