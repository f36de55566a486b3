"""Version numbers that a restore has skipped."""

import httpx
import pytest
from mock_servers import PUBLISHED, MockServers, create_error

import roost

FLOOR = 1_799_506_637_000_001
COUNT = httpx.Response(200, json={"count": 1, "versions": {"vip": FLOOR + 1}})


def get_expressions(servers: MockServers) -> list[str]:
    return [request.parameters["q"] for request in servers.requests]


@pytest.mark.parametrize(("expression", "recorded"), [("vip@>=3", {}), ("vip", {"vip": 3})])
def test_a_last_seen_version_does_not_hide_a_skipped_minimum(
    servers: MockServers, expression: str, recorded: dict[str, int]
) -> None:
    client = servers.create_client(COUNT, create_error(404, "version_not_found"))
    client.count("vip")
    client.last_seen.record_versions(recorded)

    with pytest.raises(roost.RoostError):
        client.count(expression)
    assert get_expressions(servers) == ["vip", "vip@>=3"]


def test_a_version_from_before_a_gap_is_checked_once(servers: MockServers) -> None:
    client = servers.create_client(*[COUNT] * 4)
    client.last_seen.record_versions({"vip": FLOOR + 1})
    client.last_seen.record_versions({"vip": 3})

    for expression in ("vip", f"vip@>={FLOOR}", "vip@>=1"):
        client.count(expression)

    assert get_expressions(servers) == ["vip@>=3", *[f"vip@>={FLOOR + 1}"] * 3]


def test_a_lost_history_entry_is_no_minimum(servers: MockServers) -> None:
    fields = {"cardinality": 0, "published_at": "", "load_id": "", "source": "", "notes": {}}
    history = [
        {"version": version, "state": state, "combined_load_ids": [], **fields}
        for version, state in [(3, "lost"), (2, "retained")]
    ]
    client = servers.create_client(httpx.Response(200, json={"history": history}), COUNT)

    client.get_history("vip", max_version=3)
    client.count("vip")

    assert servers.requests[-1].parameters["q"] == "vip@>=2"


def test_a_tombstone_below_the_higher_minimum_is_no_answer(servers: MockServers) -> None:
    client = servers.create_client(create_error(404, "segment_not_found"), COUNT)
    client.last_seen.record_versions({"vip": 2})
    client.last_seen.record_versions({"vip": FLOOR})

    assert client.count("vip").value == 1
    assert get_expressions(servers) == ["vip@>=2", f"vip@>={FLOOR}"]


def test_only_the_first_page_checks_a_hidden_minimum(servers: MockServers) -> None:
    first_page, last_page = (
        httpx.Response(200, json={"ids": [1], "next_cursor": cursor, "versions": {"vip": FLOOR}})
        for cursor in ("next", None)
    )
    servers.outcomes += [first_page, last_page]
    with roost.Client(servers.urls) as client:
        assert len(list(client.iterate_pages("vip@>=2"))) == 2

    assert get_expressions(servers) == ["vip@>=2"] * 2


def create_history(version: int, state: str, source: str = "") -> httpx.Response:
    entry = roost.HistoryEntry(version, state, 0, "", "", source, {}, [])
    return httpx.Response(200, json={"history": [vars(entry)]})


@pytest.mark.parametrize(
    ("current_version", "history", "code"),
    [
        (FLOOR, create_history(2, "lost", "skipped"), "version_expired"),
        (FLOOR, create_history(3, "lost", "unknown"), "version_expired"),
        (2, None, "version_not_found"),
    ],
)
def test_a_freeze_refuses_a_recorded_version_that_was_lost(
    servers: MockServers, current_version: int, history: httpx.Response | None, code: str
) -> None:
    servers.current_version = current_version
    client = servers.create_client(history)
    client.last_seen.record_versions({"vip": 3})

    with pytest.raises(roost.RoostError) as failure:
        client.freeze_query("a", "vip")
    assert failure.value.code == code
    assert [request.parameters["cursor"] for request in servers.requests] == ["3"] * bool(history)


def test_a_freeze_checks_only_recorded_versions_before_a_gap(servers: MockServers) -> None:
    servers.current_version = FLOOR + 1
    client = servers.create_client(COUNT, create_history(3, "collected"), PUBLISHED)
    client.count("vip")
    client.last_seen.record_versions({"pinned": 4, "old": 3, "recent": FLOOR})

    assert client.freeze_query("a", "vip OR pinned@2 OR old OR recent").version == 8
    assert [request.parameters.get("cursor") for request in servers.requests] == [None, "3", None]
