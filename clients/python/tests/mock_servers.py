"""Two loopback servers that share a script of responses."""

import asyncio
import os
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from functools import cache
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, cast

import httpx

import roost

Outcome = httpx.Response | Callable[[], httpx.Response | None] | None
"""None closes the connection without a response."""

PUBLISHED = httpx.Response(200, json={"segment": "a", "version": 8, "cardinality": 1})


def create_error(status: int, code: str, **fields: Any) -> httpx.Response:
    return httpx.Response(status, json={"code": code, "message": "", **fields})


def create_version(
    version: int, headers: dict[str, str] | None = None, age_ms: int = 3_600_000
) -> httpx.Response:
    body = {"segment": "a", "version": version, "age_ms": age_ms}
    return httpx.Response(200, json=body, headers=headers)


@dataclass(frozen=True)
class Request:
    parameters: dict[str, str]
    content: bytes
    store_id: str | None
    server_port: int
    client_port: int
    arrival_time: float


@cache
def get_event_loop(pid: int) -> asyncio.AbstractEventLoop:
    return asyncio.new_event_loop()


class BlockingAdapter:
    """Gives an AsyncClient the interface of a Client."""

    def __init__(self, *arguments: Any, **settings: Any) -> None:
        self.client = roost.AsyncClient(*arguments, **settings)
        self.last_seen = self.client.last_seen

    def __getattr__(self, name: str) -> Callable[..., Any]:
        method = getattr(self.client, "aclose" if name == "close" else name)
        return lambda *args, **kwargs: self.run_coroutine(method(*args, **kwargs))

    def run_coroutine(self, coroutine: Any) -> Any:
        return get_event_loop(os.getpid()).run_until_complete(coroutine)


class MockServers:
    """Reads of a start version have their own script, after which they get `current_version`."""

    def __init__(self, uses_asyncio: bool) -> None:
        self.outcomes: list[Outcome] = []
        self.requests: list[Request] = []
        self.current_version = 7
        self.versions: list[Outcome] = []
        self.version_requests: list[Request] = []
        self.cancellations: list[Outcome] = []
        """The script of requests that cancel a load. After it, they get no response."""
        self.cancelled_load_ids: list[str] = []
        self._client_type: Any = BlockingAdapter if uses_asyncio else roost.Client
        self._resources = ExitStack()
        self.urls = [self._start_server() for _ in range(2)]

    def create_client(self, *outcomes: Outcome, **settings: Any) -> roost.Client:
        self.outcomes += outcomes
        client = self._client_type(self.urls, self.urls, **settings)
        self._resources.callback(client.close)
        return cast(roost.Client, client)

    def close(self) -> None:
        self._resources.close()

    def _take_outcome(self, path: str, request: Request) -> Outcome:
        if path.endswith("/version"):
            self.version_requests.append(request)
            return self.versions.pop(0) if self.versions else create_version(self.current_version)
        if "/loads/" in path:
            self.cancelled_load_ids.append(path.partition("/loads/")[2])
            return self.cancellations.pop(0) if self.cancellations else None
        self.requests.append(request)
        return self.outcomes.pop(0) if self.outcomes else create_error(400, "unscripted")

    def _start_server(self) -> str:
        take_outcome = self._take_outcome

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def handle_request(self) -> None:
                url = httpx.URL(self.path)
                length = int(self.headers.get("Content-Length", 0))
                request = Request(
                    dict(url.params),
                    self.rfile.read(length),
                    self.headers["Roost-Store-Id"],
                    server.server_port,
                    self.client_address[1],
                    time.monotonic(),
                )
                is_complete = len(request.content) == length
                outcome = take_outcome(url.path, request) if is_complete else None
                response = outcome() if callable(outcome) else outcome
                self.close_connection = response is None
                if response is not None:
                    self.send_response_only(response.status_code)
                    for name, value in {"content-length": "0", **response.headers}.items():
                        self.send_header(name, value)
                    self.end_headers()
                    self.wfile.write(response.content)

            do_GET = do_PUT = do_POST = do_PATCH = do_DELETE = handle_request

        server = self._resources.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=[0.005]).start()
        self._resources.callback(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"
