"""The requests that find the segments which hold an id. No network I/O."""

from typing import Any, SupportsIndex

from ._call import Call, parse_value
from ._exchange import BeginExchange, Operation
from ._ids import check_id
from ._queries import explain
from ._versions import LastSeenVersions
from .errors import SegmentNotFoundError
from .results import Result


def list_memberships(
    begin_exchange: BeginExchange, last_seen: LastSeenVersions, id: SupportsIndex, prefix: str
) -> Operation[Result[list[str]]]:
    segments: set[str] = set()
    versions: dict[str, int] = {}
    tags: dict[str, str] = {}
    cursor = ""
    while cursor is not None:
        parameters: dict[str, Any] = {"id": check_id(id), "prefix": prefix, "cursor": cursor}
        call = Call("reader", "GET", "/v1/memberships", _parse_page, parameters)
        page, cursor = yield from begin_exchange(call).run_attempts()
        segments.update(page.value)
        versions |= page.versions
        tags |= page.version_tags

    # The request carries no last-seen versions, so a segment that differs from them is read again.
    for name, saved in last_seen.select_versions(versions).items():
        if saved != [(versions[name], tags[name])]:
            segments.discard(name)
            try:
                answer = yield from begin_exchange(explain(name, id)).run_attempts()
            except SegmentNotFoundError:
                del versions[name], tags[name]
                continue
            segments.update([name] if answer.value.member else [])
            versions |= answer.versions
            tags |= answer.version_tags
    return Result(sorted(segments), versions, tags)


def _parse_page(body: Any) -> tuple[Result[list[str]], str | None]:
    page = Result(parse_value(list[str], body["segments"]), body["versions"], body["version_tags"])
    return page, body["next_cursor"]
