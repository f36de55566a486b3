"""Last-seen versions, which keep a client's reads monotonic across readers."""

import re
import threading
from collections.abc import Mapping

from ._process_local import ProcessLocal

_SEGMENT_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._:-]*")
_OPERAND = re.compile(
    rf"(?P<name>{_SEGMENT_NAME.pattern})(?:@>=(?P<minimum>[0-9]+)|(?P<pin>\s*@\S*?(?=[\s()]|$)))?"
)
# After a restore, a segment skips to the start of a block of version numbers from `_MIN_FLOOR` on.
_BLOCK_LENGTH = 1_000_000
_MIN_FLOOR = _BLOCK_LENGTH**2 + 1


class LastSeenVersions:
    """The highest version of each segment that a client has read or published. Thread-safe."""

    def __init__(self) -> None:
        self._lock = ProcessLocal(threading.Lock)
        self._versions: dict[str, int] = {}
        self._unchecked: dict[str, set[int]] = {}
        """Recorded versions that a restore may have lost, so that no higher one implies them."""
        self._imported_names: set[str] = set()
        """The segments that have a version from the caller, which this store may not have."""

    def record_versions(self, versions: Mapping[str, int]) -> None:
        """Make later queries read at least `versions`, which may come from another process."""
        with self._lock.get_value():
            self._imported_names.update(versions)
        self.record_response_versions(versions)

    def record_response_versions(self, versions: Mapping[str, int]) -> None:
        with self._lock.get_value():
            for name, version in versions.items():
                lower, self._versions[name] = sorted((version, self._versions.get(name, 0)))
                if may_be_skipped(lower, self._versions[name]):
                    self._unchecked.setdefault(name, set()).add(lower)

    def get_versions(self, expression: str) -> dict[str, int]:
        """Return the last-seen versions of the expression's segments."""
        names = [match["name"] for match in _OPERAND.finditer(expression)]
        with self._lock.get_value():
            return {name: self._versions[name] for name in names if name in self._versions}

    def list_hidden_minimums(self, expression: str) -> list[tuple[str, int]]:
        """Return the minimums of unpinned operands that their last-seen versions do not imply."""
        minimums: set[tuple[str, int]] = set()
        with self._lock.get_value():
            for match in _OPERAND.finditer(expression):
                name, minimum = match["name"], int(match["minimum"] or 0)
                if match["pin"]:
                    continue
                minimums.update((name, version) for version in self._unchecked.get(name, ()))
                lower, higher = sorted((minimum, self._versions.get(name, 0)))
                if may_be_skipped(lower, higher):
                    minimums.add((name, lower))
        return sorted(minimums)

    def list_imported_minimums(self, expression: str) -> list[tuple[str, int]]:
        """Return the last-seen versions of the unpinned operands that the caller has recorded."""
        names = {match["name"] for match in _OPERAND.finditer(expression) if not match["pin"]}
        with self._lock.get_value():
            return sorted(
                (name, version)
                for name in names & self._imported_names
                for version in {self._versions.get(name, 0), *self._unchecked.get(name, ())}
                if version > 1
            )

    def mark_checked(self, name: str, version: int) -> None:
        with self._lock.get_value():
            self._unchecked.get(name, set()).discard(version)


def may_be_skipped(version: int, higher_version: int) -> bool:
    block_start = higher_version - (higher_version - 1) % _BLOCK_LENGTH
    return higher_version >= _MIN_FLOOR and 1 < version < block_start


def check_segment_name(segment: str) -> str:
    if not _SEGMENT_NAME.fullmatch(segment):
        raise ValueError(f"segment must match {_SEGMENT_NAME.pattern}, got {segment!r}")
    return segment


def require_versions(expression: str, versions: Mapping[str, int]) -> str:
    """Rewrite each unpinned operand that has an entry in `versions` as `name@>=version`."""

    def rewrite_operand(match: re.Match[str]) -> str:
        version = versions.get(match["name"], 0)
        if match["pin"] or version <= int(match["minimum"] or 0):
            return match[0]
        return f"{match['name']}@>={version}"

    return _OPERAND.sub(rewrite_operand, expression)
