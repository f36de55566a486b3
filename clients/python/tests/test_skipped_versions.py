"""Version numbers that a restore has skipped."""

import httpx
import pytest
from mock_servers import MockServers, create_error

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
