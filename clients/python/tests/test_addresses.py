"""A host name with two addresses, of which the first accepts connections but cannot serve."""

import asyncio
import json
import socket
import threading
from collections.abc import Iterator
from contextlib import ExitStack, closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from typing import Any

import httpx
import pytest
from mock_servers import BlockingAdapter

import roost
from roost._exchange import Attempt
from roost._ids import pack_ids

HOST_NAME = "readers.test"
ADDRESSES = ("127.0.0.1", "127.0.0.2")


class ReaderHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    failure_status = 503
    failure_code = "store_unavailable"

    def do_GET(self) -> None:
        is_ready = self.connection.getsockname()[0] == ADDRESSES[1]
        count = {"count": int(self.headers["Host"].startswith(HOST_NAME)), "versions": {"a": 1}}
        error = {"code": self.failure_code, "message": "injected failure"}
        body = json.dumps(count if is_ready else error).encode()
        self.send_response(200 if is_ready else self.failure_status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def url(monkeypatch: pytest.MonkeyPatch) -> Iterator[str]:
    resolve_address = socket.getaddrinfo

    def resolve_host(host: Any, *arguments: Any, **options: Any) -> list[Any]:
        hosts = ADDRESSES if host in (HOST_NAME, HOST_NAME.encode()) else [host]
        return [entry for name in hosts for entry in resolve_address(name, *arguments, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_host)
    monkeypatch.setattr(socket, "getfqdn", str)
    monkeypatch.setenv("no_proxy", "*")
    with ExitStack() as stack:
        port = 0
        for address in ADDRESSES:
            server = stack.enter_context(ThreadingHTTPServer((address, port), ReaderHandler))
            port = server.server_port
            threading.Thread(target=server.serve_forever).start()
            stack.callback(server.shutdown)
        yield f"http://{HOST_NAME}:{port}"


def test_retries_on_the_next_address_of_a_host_name(url: str) -> None:
    with roost.Client(url) as client:
        assert client.count("a").value == 1


def test_async_client_retries_on_the_next_address_of_a_host_name(url: str) -> None:
    async def count_members() -> int:
        async with roost.AsyncClient(url) as client:
            return (await client.count("a")).value

    assert asyncio.run(count_members()) == 1


@pytest.mark.parametrize("client_type", [roost.Client, BlockingAdapter])
@pytest.mark.parametrize("status", [401, 404])
def test_the_call_after_a_server_failure_does_not_reuse_its_connection(
    url: str, monkeypatch: pytest.MonkeyPatch, client_type: Any, status: int
) -> None:
    monkeypatch.setattr(ReaderHandler, "failure_status", status)
    monkeypatch.setattr(ReaderHandler, "failure_code", "unauthenticated")
    with closing(client_type(url)) as client:
        with pytest.raises(roost.RoostError):
            client.count("a")
        assert client.count("a").value == 1


def test_a_refusing_address_costs_no_backoff_until_all_have_refused(url: str) -> None:
    has_backoff = []
    with roost.Client(url) as client:
        steps = client._begin_check("a", pack_ids([1])).run_http_attempts()
        for outcome in [httpx.ReadError("")] + [httpx.ConnectError("")] * 4:
            attempt = next(steps)
            assert isinstance(attempt, Attempt)
            attempt.selector.select_address(
                "connection.connect_tcp.started", {"host": HOST_NAME, "port": 1}
            )
            has_backoff.append(steps.send(outcome) != 0)

    assert has_backoff == [True, False, True, False, True]


@pytest.mark.parametrize(
    ("other_urls", "failure", "failure_seconds", "recovers_at_index"),
    [
        ([], httpx.ConnectTimeout(""), 2, 0),
        (["http://down"], httpx.ConnectError(""), 0, 0),
        (["http://down"], httpx.ConnectError(""), 0, 35),
        ([], httpx.ConnectTimeout(""), 2, 10),
    ],
)
def test_stale_addresses_do_not_use_up_the_retry_timeout(
    monkeypatch: pytest.MonkeyPatch,
    other_urls: list[str],
    failure: Exception,
    failure_seconds: int,
    recovers_at_index: int,
) -> None:
    """Of 40 addresses, the first has lost its store, and one answers after the first attempt."""
    now = 1.0
    for module in "_exchange", "_retries":
        monkeypatch.setattr(f"roost.{module}.time", SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr("random.SystemRandom.shuffle", lambda *_: None)
    request = httpx.Request("GET", "http://name")
    outage = httpx.Response(503, json={"code": "store_unavailable", "message": ""}, request=request)
    answer = httpx.Response(200, json={"members": [True], "versions": {"a": 1}}, request=request)
    with roost.Client(["http://name", *other_urls]) as client:
        client._servers["reader"].address_counts["http://name"] = 40
        steps = client._begin_check("a", pack_ids([1])).run_http_attempts()
        next(steps)
        step = steps.send(outage)
        while True:
            if not isinstance(step, Attempt):
                now += step
                step = next(steps)
                continue
            index = step.selector.address_index if step.selector.url == "http://name" else None
            if index == recovers_at_index:
                break
            now += 0 if index == 0 else failure_seconds
            step = steps.send(outage if index == 0 else failure)
        with pytest.raises(StopIteration) as stop:
            steps.send(answer)

    assert stop.value.value.value == b"\1"


def test_calls_without_retries_reach_a_healthy_server_behind_two_failing_ones(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("random.SystemRandom.shuffle", lambda *_: None)
    request = httpx.Request("GET", "http://cut")
    outage = httpx.Response(503, json={"code": "store_unavailable", "message": ""}, request=request)
    with roost.Client(["http://cut", "http://down", "http://healthy"], retry_timeout=0) as client:
        for failure in (outage, httpx.ConnectError("")):
            steps = client._begin_check("a", pack_ids([1])).run_http_attempts()
            next(steps)
            with pytest.raises(roost.RoostError):
                steps.send(failure)
        step = next(client._begin_check("a", pack_ids([1])).run_http_attempts())

    assert isinstance(step, Attempt)
    assert step.selector.url == "http://healthy"
