"""Last-seen versions that a restore may have lost: the requests that carry them."""

import json

import httpx
import pytest
from mock_servers import PUBLISHED, MockServers, create_error

import roost

FLOOR = 1_799_506_637_000_001


def create_tag(version: int) -> str:
    return f"{version:016x}"


def create_reply(version: int, **fields: object) -> httpx.Response:
    versions = {"versions": {"vip": version}, "version_tags": {"vip": create_tag(version)}}
    return httpx.Response(200, json={"count": 1, **versions, **fields})


def format_minimum(version: int) -> str:
    return f"@>={version}~{create_tag(version)}"


def get_expressions(servers: MockServers) -> list[str]:
    return [request.parameters["q"] for request in servers.requests]


@pytest.mark.parametrize(("expression", "recorded"), [("vip@>=1", {}), ("vip", {"vip": 1})])
def test_a_last_seen_version_does_not_hide_a_skipped_minimum(
    servers: MockServers, expression: str, recorded: dict[str, int]
) -> None:
    client = servers.create_client(create_reply(FLOOR), create_error(410, "version_expired"))
    client.count("vip")
    client.last_seen.record_versions(recorded)

    with pytest.raises(roost.VersionExpiredError):
        client.count(expression)
    assert get_expressions(servers) == ["vip", f"vip@>=1{format_minimum(FLOOR)}"]


def test_a_version_is_sent_until_a_reader_has_accepted_it(servers: MockServers) -> None:
    client = servers.create_client(*map(create_reply, [5, 2, 7, 8, 8]))
    client.last_seen.record_versions({"vip": 3}, {"vip": create_tag(3)})

    for expression in ("vip@5", "vip@2", "vip@latest", "vip@>=4", "vip"):
        assert client.count(expression).version_tags.keys() == {"vip"}

    assert get_expressions(servers) == [
        "vip@5",
        "vip@2",
        f"vip@latest{format_minimum(3)}{format_minimum(5)}",
        f"vip{format_minimum(7)}",
        f"vip{format_minimum(8)}",
    ]


def test_a_malformed_tag_is_refused_before_it_reaches_an_expression() -> None:
    with roost.Client() as client, pytest.raises(ValueError, match="version tag of vip"):
        client.last_seen.record_versions({"vip": 3}, {"vip": "0 OR other"})


def test_a_lost_history_entry_is_no_minimum(servers: MockServers) -> None:
    fields = {"cardinality": 0, "published_at": "", "load_id": "", "source": "", "notes": {}}
    history = [
        {"version": version, "state": state, "combined_load_ids": [], **fields}
        for version, state in [(3, "lost"), (2, "retained")]
    ]
    client = servers.create_client(httpx.Response(200, json={"history": history}), create_reply(2))

    client.get_history("vip", max_version=3)
    client.count("vip")

    assert servers.requests[-1].parameters["q"] == "vip@>=2"


def test_a_cursor_repeats_the_first_expression_on_another_client(servers: MockServers) -> None:
    servers.outcomes += [
        create_reply(5, ids=[1], next_cursor=cursor) for cursor in ("a", None, None)
    ]
    with roost.Client(servers.urls) as client:
        client.last_seen.record_versions({"vip": 3}, {"vip": create_tag(3)})
        cursor = next(client.iterate_pages("vip")).next_cursor
    with roost.Client(servers.urls) as client:
        for saved in (cursor, json.dumps(["a", {"vip": 3}])):
            assert len(list(client.iterate_pages("vip", cursor=saved))) == 1

    assert get_expressions(servers) == [*[f"vip{format_minimum(3)}"] * 2, "vip@>=3"]


def test_a_freeze_sends_last_seen_versions_beside_its_expression(servers: MockServers) -> None:
    client = servers.create_client(create_reply(5), PUBLISHED)
    client.count("vip")
    client.last_seen.record_versions({"pinned": 4, "old": 3})

    client.freeze_query("a", "vip OR pinned@2 OR old")

    assert json.loads(servers.requests[-1].content) == {
        "q": "vip OR pinned@2 OR old",
        "last_seen": f"vip{format_minimum(5)} OR old@>=3",
    }
