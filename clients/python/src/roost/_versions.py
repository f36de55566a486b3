"""Last-seen versions, which keep a client's reads monotonic across readers and restores."""

import re
import threading
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from ._process_local import ProcessLocal

_SEGMENT_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._:-]*")
BUCKET_OPERAND = r"(?i:BUCKET)\s*\([^)]*\)"
"""Precedes the pattern of a name, because a salt may equal a segment name."""
_OPERAND = re.compile(
    rf"{BUCKET_OPERAND}|(?P<name>{_SEGMENT_NAME.pattern})(?P<constraints>\s*@[^\s()]*)?"
)
_UNPINNED_CONSTRAINTS = re.compile(r"(@(>=[^@]*|latest))*", re.IGNORECASE)
_BARE_MINIMUM = re.compile(r"@>=([0-9]+)")
_TAG = re.compile(r"[0-9a-f]{16}")
# After a restore, a segment skips to the start of a block of version numbers from `_MIN_FLOOR` on.
_BLOCK_LENGTH = 1_000_000
_MIN_FLOOR = _BLOCK_LENGTH**2 + 1
_MAX_RESPONSE_VERSION_COUNT = 8


class SavedVersion(NamedTuple):
    number: int
    tag: str = ""
    """Empty if only the number is known."""

    def format_minimum(self) -> str:
        return f"@>={self.number}~{self.tag}" if self.tag else f"@>={self.number}"

    def implies(self, other: "SavedVersion") -> bool:
        """Return whether a reader that accepts this minimum also accepts `other`."""
        block_start = self.number - (self.number - 1) % _BLOCK_LENGTH
        may_be_skipped = self.number >= _MIN_FLOOR and 0 < other.number < block_start
        return self == other or not (other.tag or other.number > self.number or may_be_skipped)


SavedVersions = Mapping[str, Sequence[SavedVersion]]


class LastSeenVersions:
    """The versions of each segment that a client has read or published. Thread-safe.

    After a restore, a higher number need not descend from a lower one. So a version is kept until
    a reader has accepted it as a minimum, and that reply's version replaces it.
    """

    def __init__(self) -> None:
        self._lock = ProcessLocal(threading.Lock)
        self._imported: dict[str, list[SavedVersion]] = {}
        self._received: dict[str, list[SavedVersion]] = {}
        """From responses, ascending. A client that only publishes keeps the highest few."""
        self._minimums: dict[str, list[SavedVersion]] = {}
        """Both of the above. A change replaces the list, so a read takes no lock."""
        self.revision = 0
        """Rises after every change of `_minimums`."""

    def record_versions(
        self, versions: Mapping[str, int], version_tags: Mapping[str, str] | None = None
    ) -> None:
        """Make later queries read at least `versions`, which may come from another process.

        With their `version_tags`, no restore of the store can answer them with other ids.
        """
        saved = _combine_tags(versions, version_tags or {})
        with self._lock.get_value():
            for name, version in saved.items():
                self._imported[name] = _remove_implied([*self._imported.get(name, ()), version])
                self._update_minimums(name)

    def record_response(
        self, versions: Mapping[str, int], version_tags: Mapping[str, str], accepted: SavedVersions
    ) -> None:
        """Record a response's versions, which descend from the `accepted` minimums."""
        saved = _combine_tags(versions, version_tags)
        with self._lock.get_value():
            for name, version in saved.items():
                proven = [old for old in accepted.get(name, ()) if old.number <= version.number]
                received = _remove_proven(self._received.get(name, ()), proven)
                if imported := _remove_proven(self._imported.pop(name, ()), proven):
                    self._imported[name] = imported
                # An older pin or page is no news. Any other version replaces what it has proven.
                if proven or not received or version.number >= received[-1].number:
                    received = _remove_implied([*received, version])
                self._received[name] = received[-_MAX_RESPONSE_VERSION_COUNT:]
                self._update_minimums(name)

    def _update_minimums(self, name: str) -> None:
        minimums = _remove_implied([*self._imported.get(name, ()), *self._received.get(name, ())])
        if minimums != self._minimums.get(name):
            self._minimums[name] = minimums
            self.revision += 1

    def get_versions(self, expression: str) -> dict[str, int]:
        """Return the highest last-seen version of each of the expression's segments."""
        saved = self.select_versions(match["name"] for match in _OPERAND.finditer(expression))
        return {name: versions[-1].number for name, versions in saved.items()}

    def get_minimums(self, expression: str) -> SavedVersions:
        """Return the last-seen versions of the expression's unpinned segments."""
        return self.select_versions(list_unpinned_names(expression))

    def select_versions(self, names: Iterable[str]) -> SavedVersions:
        return {name: versions for name in names if (versions := self._minimums.get(name))}


def list_unpinned_names(expression: str) -> list[str]:
    return [match["name"] for match in _OPERAND.finditer(expression) if _is_unpinned(match)]


def check_segment_name(segment: str) -> str:
    """Return a plain `str`, because a subclass such as an enum may format as other text."""
    if not _SEGMENT_NAME.fullmatch(segment):
        raise ValueError(f"segment must match {_SEGMENT_NAME.pattern}, got {segment!r}")
    return str.__str__(segment)


def map_version(segment: str, number: int, tag: str) -> tuple[dict[str, int], dict[str, str]]:
    """Return one version in the form of a response's `versions` and `version_tags`."""
    return {segment: number}, {segment: tag} if tag else {}


def require_versions(expression: str, minimums: SavedVersions) -> str:
    """Add `minimums` to the expression's operands, as `name@>=N~TAG`."""

    def rewrite_operand(match: re.Match[str]) -> str:
        versions = minimums.get(match["name"])
        if not versions or not _is_unpinned(match):
            return match[0]
        constraints = match["constraints"] or ""
        if own := _BARE_MINIMUM.fullmatch(constraints):
            constraints, versions = "", _remove_implied([*versions, SavedVersion(int(own[1]))])
        return match["name"] + constraints + "".join(map(SavedVersion.format_minimum, versions))

    return _OPERAND.sub(rewrite_operand, expression)


def _is_unpinned(operand: re.Match[str]) -> bool:
    return bool(operand["name"] and _UNPINNED_CONSTRAINTS.fullmatch(operand["constraints"] or ""))


def _combine_tags(versions: Mapping[str, int], tags: Mapping[str, str]) -> dict[str, SavedVersion]:
    for name, tag in tags.items():
        if not _TAG.fullmatch(tag):
            raise ValueError(f"the version tag of {name} must match {_TAG.pattern}, got {tag!r}")
    return {
        name: SavedVersion(number, tags.get(name, ""))
        for name, number in versions.items()
        if number
    }


def _remove_proven(
    versions: Iterable[SavedVersion], proven: Sequence[SavedVersion]
) -> list[SavedVersion]:
    return [version for version in versions if not any(other.implies(version) for other in proven)]


def _remove_implied(versions: Iterable[SavedVersion]) -> list[SavedVersion]:
    """Return the versions that no other implies, in ascending order."""
    kept: list[SavedVersion] = []
    for version in sorted(versions, reverse=True):
        if not any(higher.implies(version) for higher in kept):
            kept.append(version)
    return kept[::-1]
