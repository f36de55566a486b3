"""The options of a load."""

from dataclasses import dataclass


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
    may_have_published: bool = False
    """Set in `OutcomeUnknownError.options`: most errors then leave the load unsettled."""
