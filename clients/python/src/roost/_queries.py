"""The requests to readers. Both clients make methods of them."""

import json
from collections.abc import Callable
from dataclasses import replace
from typing import Any, SupportsIndex, TypeVar

from ._call import Call, parse_value
from ._ids import MAX_ID, check_id
from ._versions import SavedVersion, SavedVersions, check_segment_name
from .results import Explanation, Page, Part, Result, SegmentVersion, WarmStatus

T = TypeVar("T")


def explain(expression: str, id: SupportsIndex) -> Call[Result[Explanation]]:
    """Check one id against the expression and against each of its segments."""
    call = create_query("explain", expression, lambda body: parse_value(Explanation, body))
    return replace(call, method="POST", uses_check_timeout=True, json={"id": check_id(id)})


def count(expression: str, *, first_id: int = 0, last_id: int = MAX_ID) -> Call[Result[int]]:
    """Count the members in the inclusive id range."""
    call = create_query("count", expression, lambda body: parse_value(int, body["count"]))
    return replace(call, parameters={"from": first_id, "to": last_id})


def warm(expression: str, *, seconds: int = 600) -> Call[Result[WarmStatus]]:
    """Announce a send, and wait up to 20 s until the readers have cached its segments."""
    call = create_query("warm", expression, lambda body: parse_value(WarmStatus, body))
    return replace(call, method="POST", json={"seconds": seconds})


def get_segment(segment: str) -> Call[SegmentVersion]:
    """Return the version that a reader serves, which may be 2 s old."""
    segment = check_segment_name(segment)

    def parse_segment(body: Any) -> SegmentVersion:
        version, tag = body["versions"][segment], body.get("version_tags", {}).get(segment, "")
        return SegmentVersion(segment, version, parse_value(int, body["count"]), tag)

    # Unlike /v1/segments/NAME, a count takes a minimum version. Both read only the catalog.
    return Call("reader", "GET", "/v1/count", parse_segment, expression=segment)


def split(
    expression: str, part_count: int, *, first_id: int = 0, last_id: int = MAX_ID
) -> Call[Result[list[Part]]]:
    """Split the members into id ranges of nearly equal count, for parallel senders."""

    def parse_parts(body: Any) -> list[Part]:
        rows = ([part["from"], part["to"], part["count"]] for part in body["parts"])
        return [Part(*parse_value(list[int], row)) for row in rows]

    call = create_query("split", expression, parse_parts)
    return replace(call, parameters={"parts": part_count, "from": first_id, "to": last_id})


class Pager:
    """The requests of one iteration.

    A reader's cursor needs the first request's expression, so the client's cursor also holds the
    minimum versions that were inserted into it.
    """

    def __init__(
        self,
        expression: str,
        *,
        first_id: int = 0,
        last_id: int = MAX_ID,
        page_size: int = 10_000,
        cursor: str | None = None,
    ) -> None:
        self.expression = expression
        self.is_finished = False
        self._range = {"from": first_id, "to": last_id}
        self._page_size = page_size
        self._cursor = cursor
        self._minimums: SavedVersions = {}

    def create_call(self) -> Call[Page]:
        position: dict[str, Any] = self._range
        minimum_versions = None
        if self._cursor is not None:
            reader_cursor, saved = json.loads(self._cursor)
            minimum_versions = {name: _parse_minimums(value) for name, value in saved.items()}
            position = {"cursor": parse_value(str, reader_cursor)}
        return Call(
            "reader",
            "GET",
            "/v1/members",
            self._parse_page,
            {**position, "limit": self._page_size},
            self.expression,
            minimum_versions,
            self._record_minimums,
        )

    def _record_minimums(self, minimums: SavedVersions) -> None:
        self._minimums = minimums

    def _parse_page(self, body: Any) -> Page:
        self.is_finished = body["next_cursor"] is None
        self._cursor = (
            None if self.is_finished else json.dumps([body["next_cursor"], self._minimums])
        )
        ids = parse_value(list[int], body["ids"])
        return Page(ids, self._cursor, body["versions"], body.get("version_tags", {}))


def _parse_minimums(value: Any) -> list[SavedVersion]:
    """A saved cursor holds [number, tag] pairs, or one number if it predates tags."""
    pairs = [[value]] if isinstance(value, int) else value
    return [SavedVersion(*pair) for pair in pairs]


def create_query(endpoint: str, expression: str, parse: Callable[[Any], T]) -> Call[Result[T]]:
    return Call(
        "reader",
        "GET",
        f"/v1/{endpoint}",
        lambda body: Result(parse(body), body["versions"], body.get("version_tags", {})),
        expression=expression,
    )
