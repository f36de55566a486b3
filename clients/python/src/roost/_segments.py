"""The requests to writers. Each public function becomes a method of both clients."""

import os
from collections.abc import Iterable
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, Literal, SupportsIndex

from ._call import Call, parse_value
from ._events import EventBatch
from ._ids import IdInput, check_id
from ._load import Load, create_cancel_call, map_published
from ._policy import PolicyChange
from ._versions import check_segment_name, map_version
from .options import Event, LoadOptions
from .results import EventResult, HistoryEntry, IdHistory, IdHistoryEntry, Policy, SegmentVersion

_DEFAULT = LoadOptions()


def publish_ids(
    segment: str, ids: Iterable[SupportsIndex], options: LoadOptions = _DEFAULT
) -> Load:
    """Replace the segment's ids. The request holds up to 11 bytes of memory for each."""
    return replace(_create_load("PUT", segment, "", options), content=IdInput(ids))


def add_ids(segment: str, ids: Iterable[SupportsIndex], options: LoadOptions = _DEFAULT) -> Load:
    """Add ids to the current version. Without `options.base` it never conflicts."""
    return replace(_create_load("PUT", segment, "", options, mode="add"), content=IdInput(ids))


def remove_ids(segment: str, ids: Iterable[SupportsIndex], options: LoadOptions = _DEFAULT) -> Load:
    """Remove ids from the current version."""
    call = _create_load("PUT", segment, "", options, mode="remove")
    return replace(call, content=IdInput(ids))


def publish_file(
    segment: str,
    path: str | os.PathLike[str],
    options: LoadOptions = _DEFAULT,
    *,
    format: Literal["text", "csv", "tsv", "parquet", "roaring"],
    mode: Literal["replace", "add", "remove"] = "replace",
    column: str | None = None,
    header: bool | None = None,
    delimiter: str | None = None,
    quoting: Literal["standard", "backslash", "none", "escaped"] | None = None,
    skip_lines: int = 0,
    no_totals: bool = False,
) -> Load:
    """Stream a regular file, which may be compressed with gzip or zstd, to the writer."""
    if not Path(path).is_file():
        raise ValueError(f"path must be a regular file, got {os.fspath(path)!r}")
    call = _create_load("PUT", segment, "", options, format=format, mode=mode, column=column)
    call.parameters.update(
        header=header, delimiter=delimiter, quoting=quoting, skip_lines=skip_lines
    )
    if no_totals:
        call.parameters["no_totals"] = True
    return replace(call, content=Path(path))


def publish_events(
    segment: str, events: Iterable[Event], *, source: str = "python", override_policy: bool = False
) -> EventBatch:
    """Apply up to 10,000 events to a segment with event time. Repeat it after any failure."""
    rows = [
        {"id": check_id(id), "action": action, "as_of": as_of.isoformat()}
        for id, action, as_of in events
    ]
    call = Call(
        "writer",
        "POST",
        _format_path(segment, "/events"),
        partial(parse_value, EventResult),
        {"source": source, "override_policy": override_policy},
        json={"events": rows},
        get_result_versions=map_published,
    )
    return EventBatch(check_segment_name(segment), call)


def freeze_query(segment: str, expression: str, options: LoadOptions = _DEFAULT) -> Load:
    """Publish the expression's result on the current versions as `segment`."""
    return replace(_create_load("POST", segment, "/freeze", options), json={"q": expression})


def roll_back_segment(segment: str, version: int, options: LoadOptions = _DEFAULT) -> Load:
    """Publish a copy of the retained `version`, without any ids that were added after it."""
    options = _remove_input_options(options, "roll_back_segment")
    return _create_load("POST", segment, "/rollback", options, version=version)


def delete_segment(segment: str, options: LoadOptions = _DEFAULT) -> Load:
    """Publish a tombstone, so that queries on the segment fail."""
    return _create_load("DELETE", segment, "", _remove_input_options(options, "delete_segment"))


def get_history(
    segment: str, *, limit: int = 100, max_version: int | None = None
) -> Call[list[HistoryEntry]]:
    """Return the latest `limit` versions up to `max_version`, newest first."""

    def get_newest_version(history: list[HistoryEntry]) -> tuple[dict[str, int], dict[str, str]]:
        newest = next((entry for entry in history if entry.state != "lost"), None)
        return (
            ({}, {}) if newest is None else map_version(segment, newest.version, newest.version_tag)
        )

    return Call(
        "writer",
        "GET",
        _format_path(segment, "/history"),
        lambda body: [parse_value(HistoryEntry, entry) for entry in body["history"]],
        {"limit": limit, "cursor": max_version},
        get_result_versions=get_newest_version,
    )


def get_id_history(
    segment: str, id: int, *, limit: int = 100, max_version: int | None = None
) -> Call[IdHistory]:
    """Return the loads that named `id` or replaced all ids, in their latest `limit` versions."""
    return Call(
        "writer",
        "GET",
        _format_path(segment, "/history"),
        lambda body: IdHistory(
            [parse_value(IdHistoryEntry, entry) for entry in body["history"]],
            parse_value(int, body["first_version"]),
            None if body["next_cursor"] is None else int(body["next_cursor"]),
            parse_value(int, body["version"]),
            parse_value(str, body["version_tag"]),
        ),
        {"id": check_id(id), "limit": limit, "cursor": max_version},
        get_result_versions=lambda page: map_version(segment, page.version, page.version_tag),
    )


def get_policy(segment: str) -> Call[Policy]:
    """Return the segment's policy."""
    return Call("writer", "GET", _format_path(segment, "/policy"), partial(parse_value, Policy))


def update_policy(
    segment: str,
    *,
    max_removed_share: float | None = None,
    retention_seconds: int | None = None,
    event_time: bool | None = None,
    update_retention_seconds: int | None = None,
    expire_after_seconds: int | None = None,
    revision: int | None = None,
) -> PolicyChange:
    """Change the given parts of the policy at `revision`, by default the current one."""
    values = {
        "max_removed_share": max_removed_share,
        "retention_seconds": retention_seconds,
        "event_time": event_time,
        "update_retention_seconds": update_retention_seconds,
        "expire_after_seconds": expire_after_seconds,
    }
    return PolicyChange(get_policy(segment), values, revision)


def cancel_load(segment: str, load_id: str) -> Call[SegmentVersion | None]:
    """Return the version that `load_id` has published, or else None: then it never will."""
    return create_cancel_call(check_segment_name(segment), load_id)


def _create_load(
    method: str, segment: str, suffix: str, options: LoadOptions, **parameters: Any
) -> Load:
    return Load(
        check_segment_name(segment), method, _format_path(segment, suffix), options, parameters
    )


def _remove_input_options(options: LoadOptions, method_name: str) -> LoadOptions:
    """A load without an input has no guard that `allow_empty` or `allow_removals` could lift."""
    for name in ("expect_rows", "as_of"):
        if (value := getattr(options, name)) is not None:
            raise ValueError(f"{method_name} has no input, so {name} must be None, got {value}")
    return replace(options, allow_empty=None, allow_removals=None)


def _format_path(segment: str, suffix: str) -> str:
    return f"/v1/segments/{check_segment_name(segment)}{suffix}"
