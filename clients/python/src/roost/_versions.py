"""Last-seen versions, which keep a client's reads monotonic across readers and restores."""

import bisect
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
PROOF_VERSION_COUNT = 64
"""The most versions in one proof. Each may cost its server a store read."""
_BACKLOG_VERSION_COUNT = PROOF_VERSION_COUNT // 2
_MAX_INLINE_LENGTH = 1024
"""The characters that minimums may add to an expression, unless each segment has one or two."""
_MAX_MINIMUM_COUNT = 256
_MAX_EXPRESSION_LENGTH = 65_535
# A URL's query has up to 65,536 characters in httpx, and an escaped character takes three.
_MAX_PADDED_LENGTH = 60_000
_ESCAPED_CHARACTERS = ">\t\r\n"
_WHITESPACE = re.compile(r"[ \t\r\n]+")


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
    a server has accepted it as a minimum, and that reply's version replaces it.
    """

    def __init__(self) -> None:
        self._lock = ProcessLocal(threading.Lock)
        self._minimums: dict[str, list[SavedVersion]] = {}
        """Ascending. A change replaces the list, so a read takes no lock."""
        self._claimed_counts: dict[str, int] = {}
        """The length of a list at its last `claim_backlog`, until a proof shortens the list."""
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
                self._set_minimums(name, _insert_version(self._minimums.get(name, []), version))

    def record_response(
        self, versions: Mapping[str, int], version_tags: Mapping[str, str], accepted: SavedVersions
    ) -> None:
        """Record the versions of a read, which descend from the `accepted` minimums."""
        saved = _combine_tags(versions, version_tags)
        with self._lock.get_value():
            for name, version in saved.items():
                proven = [old for old in accepted.get(name, ()) if old.number <= version.number]
                kept = _remove_proven(self._minimums.get(name, ()), proven)
                # An older pin or page is no news. Any other version replaces what it has proven.
                if proven or not kept or version.number >= kept[-1].number:
                    self._set_minimums(name, _insert_version(kept, version))

    def claim_backlog(self, name: str) -> Sequence[SavedVersion]:
        """Return versions to prove, to one caller for each `_BACKLOG_VERSION_COUNT` new ones."""
        with self._lock.get_value():
            versions = self._minimums.get(name, [])
            if len(versions) < self._claimed_counts.get(name, 0) + _BACKLOG_VERSION_COUNT:
                return []
            self._claimed_counts[name] = len(versions)
            return versions[:PROOF_VERSION_COUNT]

    def record_loss(self, name: str, versions: Sequence[SavedVersion]) -> None:
        """Keep `versions`, of which the store has lost one. They alone fail every query."""
        with self._lock.get_value():
            self._set_minimums(name, _remove_implied([*versions, *self._minimums[name][-1:]]))

    def _set_minimums(self, name: str, minimums: list[SavedVersion]) -> None:
        if minimums != self._minimums.get(name):
            if len(minimums) < self._claimed_counts.get(name, 0):
                del self._claimed_counts[name]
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

    text = _OPERAND.sub(rewrite_operand, expression)
    url_length = len(text) + 2 * sum(map(text.count, _ESCAPED_CHARACTERS))
    # Without padding, 256 operands and a minimum for each fit into a URL.
    if url_length > _MAX_PADDED_LENGTH and len(expression) <= _MAX_EXPRESSION_LENGTH:
        return _WHITESPACE.sub(" ", text)
    return text


def needs_proofs(expression: str, minimums: SavedVersions) -> bool:
    """Return whether `minimums` are too many to send with the expression."""
    if all(len(versions) == 1 for versions in minimums.values()):
        return False
    lengths = {
        name: sum(len(version.format_minimum()) for version in versions[:_MAX_INLINE_LENGTH])
        for name, versions in minimums.items()
    }
    names = list_unpinned_names(expression)
    added_length = sum(lengths.get(name, 0) for name in names)
    # Two versions of each of many segments cost less in the query than in a proof for each.
    is_shallow = (
        all(len(versions) <= 2 for versions in minimums.values())
        and sum(len(minimums.get(name, ())) for name in names) <= _MAX_MINIMUM_COUNT
        and 3 * (len(expression) + added_length) <= _MAX_PADDED_LENGTH
    )
    return added_length > _MAX_INLINE_LENGTH and not is_shallow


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
    # Only an equal version implies a tagged one.
    proven_set = set(proven)
    return [
        version
        for version in versions
        if version not in proven_set
        and (version.tag or not any(other.implies(version) for other in proven))
    ]


def _insert_version(versions: Sequence[SavedVersion], version: SavedVersion) -> list[SavedVersion]:
    """As `_remove_implied([*versions, version])`, in linear time."""
    if not version.tag and any(other.implies(version) for other in versions):
        return list(versions)
    kept = _remove_proven(versions, [version])
    bisect.insort(kept, version)
    return kept


def _remove_implied(versions: Iterable[SavedVersion]) -> list[SavedVersion]:
    """Return the versions that no other implies, in ascending order."""
    kept: list[SavedVersion] = []
    for version in sorted(versions, reverse=True):
        if not any(higher.implies(version) for higher in kept):
            kept.append(version)
    return kept[::-1]
