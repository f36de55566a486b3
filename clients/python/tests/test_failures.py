"""Retries, invalid responses and connections, against scripted servers."""

import asyncio
import gc
import multiprocessing
import select
import socket
import threading
from typing import Any

import httpx
import pytest
from mock_servers import PUBLISHED, MockServers, create_error, create_version

import roost

TIMEOUT_SECONDS = 20


def create_count(version: int = 8, store_id: str | None = None) -> httpx.Response:
    headers = {"Roost-Store-Id": store_id} if store_id else {}
    return httpx.Response(200, json={"count": 1, "versions": {"a": version}}, headers=headers)


@pytest.mark.parametrize(
    "outcome",
    [
        httpx.Response(200, text="<html>"),
        httpx.Response(200, json={"versions": {}}),
        httpx.Response(200, json={"members": [], "versions": {}}),
        httpx.Response(200, json={"members": [None], "versions": {}}),
        httpx.Response(200, json={"members": [0], "versions": {}}),
        httpx.Response(404, json={"members": [False], "versions": {}}),
        httpx.Response(502),
        httpx.Response(500, json={"code": "corrupt_data", "message": ""}),
        None,
    ],
)
def test_a_failure_is_never_an_answer(servers: MockServers, outcome: httpx.Response | None) -> None:
    with pytest.raises(roost.RoostError):
        servers.create_client(outcome, retry_timeout=0).contains("a", 1)


def test_retries_after_the_hint_on_another_reader_with_the_last_seen_version(
    servers: MockServers,
) -> None:
    overloaded = create_error(429, "overloaded", retry_after_ms=200)
    client = servers.create_client(PUBLISHED, overloaded, create_count())
    client.add_ids("a", [1])

    assert client.count("a OR a-b OR (a@>=9)").value == 1
    _, refused, retry = servers.requests
    assert retry.arrival_time - refused.arrival_time >= 0.2
    assert refused.server_port != retry.server_port
    assert retry.parameters["q"] == "a@>=8 OR a-b OR (a@>=9)"


@pytest.mark.parametrize(
    "failure",
    [create_error(401, "unauthenticated"), create_error(500, "internal"), httpx.Response(404)],
)
def test_the_next_call_leaves_a_failing_server(
    servers: MockServers, failure: httpx.Response
) -> None:
    client = servers.create_client(failure, create_count())
    with pytest.raises(roost.RoostError):
        client.count("a")

    assert client.count("a").value == 1
    assert servers.requests[0].server_port != servers.requests[1].server_port


def test_an_error_names_the_failures_of_earlier_attempts(servers: MockServers) -> None:
    outcomes = create_error(503, "store_unavailable"), create_error(500, "internal")
    with pytest.raises(roost.RoostError, match=r"^internal: .*store_unavailable"):
        servers.create_client(*outcomes).count("a")


def test_an_overlong_expression_is_an_invalid_argument(servers: MockServers) -> None:
    with pytest.raises(roost.RoostError, match=r"^invalid_argument: .*too long"):
        servers.create_client().count(" OR ".join(["a" * 128] * 600))


def test_get_segment_requires_the_published_version(servers: MockServers) -> None:
    client = servers.create_client(PUBLISHED, create_count())

    assert client.publish_ids("a", [1]) == client.get_segment("a")
    assert servers.requests[1].parameters["q"] == "a@>=8"


def test_a_history_sets_the_last_seen_version(servers: MockServers) -> None:
    entry = vars(roost.HistoryEntry(9, "current", 1, "", "x", "", {}, []))
    client = servers.create_client(httpx.Response(200, json={"history": [entry]}), create_count(9))
    client.get_history("a")
    client.count("a")

    assert servers.requests[1].parameters["q"] == "a@>=9"


def test_ignores_another_stores_answer_and_accepts_a_server_without_an_id(
    servers: MockServers,
) -> None:
    client = servers.create_client(
        create_count(1, "first"), create_count(99, "second"), create_count(2), PUBLISHED
    )
    client.count("a")

    assert client.count("a").versions == client.last_seen.get_versions("a") == {"a": 2}
    client.add_ids("a", [1])
    assert [request.store_id for request in servers.requests] == [None, "first", "first", "first"]


def test_a_fingerprint_binds_without_the_header_that_older_readers_refuse(
    servers: MockServers,
) -> None:
    first = create_count(1)
    first.headers["Roost-Store-Fingerprint"] = "ffffffff1-url"
    foreign = create_count(98)
    foreign.headers["Roost-Store-Fingerprint"] = "ffffffff2-url"
    older = create_count(99, "1-other"), create_count(2, "1-url")
    client = servers.create_client(first, foreign, *older)
    client.count("a")

    assert client.count("a").versions == {"a": 2}
    assert [request.store_id for request in servers.requests] == [None] * 4


def test_another_stores_writer_acknowledges_nothing(servers: MockServers) -> None:
    servers.versions = [create_version(7, {"Roost-Store-Id": "second"})]
    client = servers.create_client(create_count(1, "first"), PUBLISHED, retry_timeout=0)
    client.count("a")

    with pytest.raises(roost.RoostError, match=r"^store_unavailable: .* serves store second"):
        client.add_ids("a", [1])
    assert len(servers.requests) == 1


def test_a_load_that_raced_the_binding_has_an_unknown_outcome(servers: MockServers) -> None:
    def publish_after_binding() -> httpx.Response:
        client.count("a")
        return httpx.Response(200, json=PUBLISHED.json(), headers={"Roost-Store-Id": "second"})

    servers.outcomes = [publish_after_binding, create_count(1, "first")]
    client = roost.Client(servers.urls, servers.urls, retry_timeout=0)
    with client, pytest.raises(roost.OutcomeUnknownError):
        client.publish_ids("a", [1], roost.LoadOptions(base=7))


def test_a_forked_child_shares_no_connection_or_lock(servers: MockServers) -> None:
    client = servers.create_client(*[create_count()] * 3)
    client.count("a")
    child = multiprocessing.get_context("fork").Process(
        target=client.count, args=["a"], daemon=True
    )

    class ForkingVersions(dict[str, int]):
        def items(self) -> Any:
            child.start()  # record_versions holds its lock here.
            return super().items()

    client.last_seen.record_versions(ForkingVersions())
    child.join(TIMEOUT_SECONDS)
    client.count("a")

    assert child.exitcode == 0
    first_port, child_port, last_port = (request.client_port for request in servers.requests)
    assert first_port == last_port != child_port


def test_cancellation_at_any_step_closes_the_connection() -> None:
    async def cancel_checks(listener: socket.socket) -> None:
        async with roost.AsyncClient(f"http://127.0.0.1:{listener.getsockname()[1]}") as client:
            for step_count in range(40):
                task = asyncio.create_task(client.contains("a", 1))
                for _ in range(step_count):
                    await asyncio.sleep(0)
                while task.cancel():
                    await asyncio.wait([task], timeout=0.1)
            await asyncio.sleep(0)
            gc.collect()
            assert count_closed_connections(listener) > 0

    with socket.create_server(("127.0.0.1", 0)) as listener:
        asyncio.run(cancel_checks(listener))


def count_closed_connections(listener: socket.socket) -> int:
    """Read every queued connection to its end. One that is open raises TimeoutError."""
    count = 0
    while select.select([listener], [], [], 0)[0]:
        with listener.accept()[0] as connection:
            connection.settimeout(TIMEOUT_SECONDS)
            while connection.recv(4096):
                pass
        count += 1
    return count


def test_a_backlog_of_additions_is_bounded_and_delays_no_check(
    servers: MockServers, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("roost._async_pool.MAX_CONCURRENT_CALLS", 2)
    has_checked = threading.Event()

    def publish_after_check() -> httpx.Response:
        assert has_checked.wait(TIMEOUT_SECONDS)
        return PUBLISHED

    async def record_backlog() -> None:
        async with roost.AsyncClient(servers.urls, servers.urls) as client:
            additions = asyncio.gather(*(client.add_ids("a", [id]) for id in range(5)))
            while len(servers.requests) < 2 and not additions.done():
                await asyncio.wait([additions], timeout=0.05)
            await client.count("a")
            assert len(servers.version_requests) == 2
            has_checked.set()
            await additions

    servers.outcomes = [*[publish_after_check] * 2, create_count(), *[PUBLISHED] * 3]
    asyncio.run(record_backlog())
