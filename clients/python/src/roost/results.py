"""The values that the client returns."""

from dataclasses import dataclass, field
from typing import Generic, TypeVar

T = TypeVar("T")


@dataclass(frozen=True)
class Result(Generic[T]):
    """A query's answer, and the version of each segment that it read."""

    value: T
    versions: dict[str, int]
    version_tags: dict[str, str] = field(default_factory=dict, compare=False)
    """Save them with `versions`, and pass both as `name@>=N~TAG` or `name@N~TAG`."""

    def __bool__(self) -> bool:
        """Return a single check's answer. Other results have no truth value."""
        if not isinstance(self.value, bool):
            raise TypeError(f"a Result of {type(self.value).__name__} has no truth value")
        return self.value


@dataclass(frozen=True)
class Explanation:
    """An expression's answer for one id, and each segment's own."""

    member: bool
    operands: dict[str, bool]


@dataclass(frozen=True)
class Part:
    """An inclusive id range that has `count` members."""

    first_id: int
    last_id: int
    count: int


@dataclass(frozen=True)
class WarmStatus:
    """The share of an expression's bytes that readers have cached, and whether more will follow."""

    cached_share: float
    loading: bool


@dataclass(frozen=True)
class Page:
    """Ascending ids. `next_cursor` resumes after them, and is None on the last page."""

    ids: list[int]
    next_cursor: str | None
    versions: dict[str, int]
    version_tags: dict[str, str] = field(default_factory=dict, compare=False)


@dataclass(frozen=True)
class SegmentVersion:
    """One version of a segment."""

    segment: str
    version: int
    cardinality: int
    """-1 for a token that may only add to the segment."""
    version_tag: str = field(default="", compare=False)


@dataclass(frozen=True)
class EventResult(SegmentVersion):
    """The version that took a batch of events."""

    superseded_count: int = 0
    """The number of those events that a greater time had already overruled, or -1 as above."""


@dataclass(frozen=True)
class HistoryEntry:
    """The record of one version. `published_at` is in ISO 8601."""

    version: int
    state: str
    cardinality: int
    published_at: str
    load_id: str
    source: str
    notes: dict[str, str]
    combined_load_ids: list[str]
    version_tag: str = field(default="", compare=False)
    """Empty for a lost version."""
    token_names: list[str] = field(default_factory=list)


@dataclass(frozen=True)
class IdHistoryEntry:
    """What one load did to an id. Times are in ISO 8601."""

    version: int
    published_at: str
    action: str
    """`add`, `remove`, `replace`, `rollback`, `delete`, or `unknown` for unrecorded ids."""
    as_of: str | None
    superseded: bool
    """Whether an event with a greater time had already overruled it."""
    load_id: str
    source: str
    token_name: str | None


@dataclass(frozen=True)
class IdHistory:
    """A page of an id's history, newest first."""

    entries: list[IdHistoryEntry]
    first_version: int
    """Where the record starts. The ids of earlier updates have expired."""
    next_version: int | None
    """The `max_version` of the next page, or None after the last."""
    version: int = field(default=0, compare=False)
    """The segment's version when the page was read."""
    version_tag: str = field(default="", compare=False)


@dataclass(frozen=True)
class Policy:
    """The safeguards that are stored with a segment."""

    max_removed_share: float
    retention_seconds: int
    revision: int = field(default=0, compare=False)
    """Rises with every change."""
    event_time: bool = False
    update_retention_seconds: int = 0
    """0 keeps the ids of updates for ever."""
    expire_after_seconds: int = 0
    """0 never deletes the segment."""
