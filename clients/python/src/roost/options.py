"""The options and the events of a load."""

from dataclasses import dataclass
from datetime import datetime
from typing import Literal, NamedTuple, SupportsIndex


@dataclass(frozen=True, kw_only=True)
class LoadOptions:
    """The options of a request that publishes a version."""

    load_id: str | None = None
    """Makes a repeat return the original version. By default each call generates one."""
    base: int | None = None
    """The version to replace, or 0 for a new or deleted segment."""
    start_version: int | None = None
    """The last version that the load may undo. By default, the current one at the call."""
    source: str = "python"
    expect_rows: int | None = None
    allow_empty: bool | None = None
    allow_removals: bool | None = None
    """Lets a replacement or a freeze drop ids from a segment that has had additions."""
    override_policy: bool | None = None
    as_of: datetime | None = None
    """The event time, with a time zone, for a segment whose policy has `event_time`."""
    may_have_published: bool = False
    """Set in `OutcomeUnknownError.options`: most errors then leave the load unsettled."""


class Event(NamedTuple):
    """The addition or removal of an id at a time, which has a time zone."""

    id: SupportsIndex
    action: Literal["add", "remove"]
    as_of: datetime
