"""Requests with a long timeout, to a server that accepts connections but sends nothing."""

import asyncio
import errno
import socket
from collections.abc import Iterator
from contextlib import closing, suppress
from dataclasses import replace
from typing import Any

import httpx
import pytest
from mock_servers import BlockingAdapter, MockServers

import roost
from roost._async_pool import AsyncPool
from roost._blocking_pool import BlockingPool
from roost._exchange import Attempt, Servers, Watchdog

TIMEOUT = httpx.ReadTimeout("")
READY = httpx.Response(200)
NO_ROUTE = httpx.ConnectError("")
NO_ROUTE.__cause__ = OSError(errno.EHOSTUNREACH, "No route to host")


@pytest.fixture
def paused_url() -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.parametrize("client_type", [roost.Client, BlockingAdapter])
def test_a_count_leaves_a_paused_reader(
    paused_url: str, monkeypatch: pytest.MonkeyPatch, client_type: Any
) -> None:
    monkeypatch.setattr("roost._exchange._PROBE_INTERVAL_SECONDS", 0.01, raising=False)
    monkeypatch.setattr("roost._exchange._PROBE_TIMEOUT_SECONDS", 0.2, raising=False)
    monkeypatch.setattr("random.SystemRandom.shuffle", lambda *_: None)
    with closing(MockServers(uses_asyncio=False)) as servers:
        servers.outcomes += [httpx.Response(200, json={"count": 3, "versions": {"a": 1}})] * 1000
        urls = [paused_url, servers.urls[0]]
        with closing(client_type(urls, timeout=30, retry_timeout=0)) as client:
            assert client.count("a").value == 3


@pytest.mark.parametrize("client_type", [roost.Client, BlockingAdapter])
def test_a_count_on_the_only_reader_fails_and_closes_its_connection_if_that_is_paused(
    monkeypatch: pytest.MonkeyPatch, client_type: Any
) -> None:
    monkeypatch.setattr("roost._exchange._PROBE_INTERVAL_SECONDS", 0.1)
    monkeypatch.setattr("roost._exchange._PROBE_TIMEOUT_SECONDS", 0.1)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        with closing(client_type(url, timeout=60, retry_timeout=0)) as client:
            with pytest.raises(roost.RoostError, match=r"^unreachable.*3 health checks"):
                client.count("a")
            with listener.accept()[0] as connection:
                connection.settimeout(30)
                while connection.recv(4096):  # Only a close ends the loop.
                    pass


@pytest.mark.parametrize(
    ("url_count", "outcomes", "expected_probes", "expected_result"),
    [
        (3, [TIMEOUT, TIMEOUT, READY], ["0/healthz", "1/readyz", "2/readyz"], "abandons"),
        (2, [NO_ROUTE, READY], ["0/healthz", "1/readyz"], "abandons"),
        (2, [READY, READY], ["0/healthz", "0/healthz"], "continues"),
        (2, [httpx.ConnectError(""), READY], ["0/healthz", "0/healthz"], "continues"),
        (2, [TIMEOUT, httpx.Response(503)], ["0/healthz", "1/readyz"], "continues"),
        (1, [TIMEOUT, TIMEOUT, READY, TIMEOUT, TIMEOUT], ["0/healthz"] * 5, "continues"),
        (1, [TIMEOUT] * 3, ["0/healthz"] * 3, "abandons"),
    ],
)
def test_a_request_is_abandoned_for_a_ready_server_or_after_three_failed_probes(
    url_count: int,
    outcomes: list[httpx.Response | Exception],
    expected_probes: list[str],
    expected_result: str,
) -> None:
    servers = Servers("reader", [], None)
    servers.urls = [f"http://{index}" for index in range(url_count)]
    watchdog = servers.watch_server(0)
    probes, result = [], "continues"
    step = next(watchdog)
    try:
        for outcome in outcomes:
            if not isinstance(step, Attempt):
                step = next(watchdog)
            assert isinstance(step, Attempt)
            probes.append(step.arguments["url"].removeprefix("http://"))
            step = watchdog.send(outcome)
    except StopIteration as stop:
        result = "abandons" if stop.value else "ends"

    assert (probes, result) == (expected_probes, expected_result)


def test_close_leaves_a_request_in_flight_to_close_its_own_connection() -> None:
    def close_pool(_: httpx.Request) -> httpx.Response:
        pool.close()
        return httpx.Response(200, json=http.is_closed)

    http = httpx.Client(transport=httpx.MockTransport(close_pool))
    pool = BlockingPool(lambda: http)
    selector = Servers("reader", "http://reader", None).create_selector(0)
    response = pool.send_attempt(Attempt({"method": "GET", "url": selector.url}, None, selector))

    assert isinstance(response, httpx.Response)
    assert (response.json(), http.is_closed) == (False, True)


@pytest.mark.parametrize("request_count", [1, 2], ids=["request", "request and probe"])
def test_a_cancellation_that_the_transport_absorbs_is_repeated(request_count: int) -> None:
    async def cancel_request() -> int:
        cancellation_count = 0
        started = asyncio.Semaphore(0)

        async def absorb_one_cancellation(_: httpx.Request) -> httpx.Response:
            nonlocal cancellation_count
            started.release()
            for _attempt in range(2):
                with suppress(asyncio.CancelledError):
                    await asyncio.sleep(10)
                    break
                cancellation_count += 1
            return httpx.Response(200)

        transport = httpx.MockTransport(absorb_one_cancellation)
        pool = AsyncPool(lambda: httpx.AsyncClient(transport=transport))
        selector = Servers("reader", "http://reader", None).create_selector(0)
        attempt = Attempt({"method": "GET", "url": selector.url}, None, selector)

        def send_probe() -> Watchdog:
            yield attempt
            return None

        watchdog = send_probe() if request_count == 2 else None
        call = asyncio.ensure_future(pool.send_attempt(replace(attempt, watchdog=watchdog)))
        for _ in range(request_count):
            await started.acquire()
        call.cancel()
        with pytest.raises(asyncio.CancelledError):
            await call
        return cancellation_count

    assert asyncio.run(cancel_request()) == 2 * request_count
