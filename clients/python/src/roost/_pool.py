"""The httpx clients of a client. Each serves one attempt at a time. No network I/O."""

import threading
from collections.abc import Callable
from typing import Generic, TypeVar

import httpx

Http = TypeVar("Http")

_MAX_IDLE_CLIENTS = 100


class ClientClosedError(RuntimeError):
    """The attempt was not sent."""


class HttpPool(Generic[Http]):
    """Keeps idle httpx clients by address index. Thread-safe; the caller closes the clients.

    A shared httpx client would reuse a connection to any address of a host name. An asyncio one
    also keeps the socket of a request that is cancelled while it connects or closes, and scans all
    its connections for each request.
    """

    def __init__(self, create_http: Callable[[], Http]) -> None:
        self._create_http = create_http
        self._lock = threading.Lock()
        self._idle: list[tuple[int, Http]] = []
        self._active: set[Http] = set()
        """Without those of cleanup attempts, which a close does not end."""
        self._is_closed = False

    def acquire_client(self, address_index: int, is_cleanup: bool) -> Http:
        with self._lock:
            if self._is_closed and not is_cleanup:
                raise ClientClosedError("the client is closed")
            for index in reversed(range(len(self._idle))):
                if self._idle[index][0] == address_index:
                    _, http = self._idle.pop(index)
                    break
            else:
                http = self._create_http()
            if not is_cleanup:
                self._active.add(http)
            return http

    def release_client(
        self, http: Http, address_index: int, outcome: httpx.Response | Exception | None
    ) -> Http | None:
        """Return a client to close. `outcome` is None if the attempt was interrupted."""
        with self._lock:
            self._active.discard(http)
            if self._is_closed or outcome is None or _is_server_failure(outcome):
                return http
            self._idle.append((address_index, http))
            return self._idle.pop(0)[1] if len(self._idle) > _MAX_IDLE_CLIENTS else None

    def remove_idle_clients(self) -> list[Http]:
        with self._lock:
            idle, self._idle = self._idle, []
            return [http for _, http in idle]

    def mark_closed(self, *, includes_active: bool) -> list[Http]:
        """Return the clients to close. `release_client` returns an active one in either case."""
        with self._lock:
            self._is_closed = True
            idle, self._idle = self._idle, []
            return [*(http for _, http in idle), *(self._active if includes_active else ())]


def _is_server_failure(outcome: httpx.Response | Exception) -> bool:
    """A balancer or a resolver that varies its order selects a server only for a new connection."""
    return isinstance(outcome, httpx.Response) and (
        outcome.is_server_error or outcome.status_code == httpx.codes.UNAUTHORIZED
    )
