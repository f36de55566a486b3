"""The connections of an asyncio client."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

import httpx

# An addition holds its connection until it is published. Many systems allow 1,024 descriptors.
MAX_CONCURRENT_CALLS = 400
_MAX_IDLE_CLIENTS = 100


class AsyncPool:
    """Gives each call to one service an httpx client of its own.

    A shared one keeps the socket of a request that is cancelled while it connects or closes, and
    scans all its connections for each request.
    """

    def __init__(self, create_http: Callable[[], httpx.AsyncClient]) -> None:
        self._create_http = create_http
        self._semaphore = asyncio.Semaphore(MAX_CONCURRENT_CALLS)
        self._idle: list[httpx.AsyncClient] = []
        self._active: set[httpx.AsyncClient] = set()
        self._is_closed = False

    @asynccontextmanager
    async def acquire_client(self) -> AsyncIterator[httpx.AsyncClient]:
        async with self._semaphore:
            if self._is_closed:
                raise RuntimeError("the client is closed")
            http = self._idle.pop() if self._idle else self._create_http()
            self._active.add(http)
            is_cancelled = False
            try:
                yield http
            except asyncio.CancelledError:
                is_cancelled = True
                raise
            finally:
                self._active.remove(http)
                if is_cancelled or len(self._idle) == _MAX_IDLE_CLIENTS:
                    await http.aclose()
                else:
                    self._idle.append(http)

    async def aclose(self) -> None:
        self._is_closed = True
        for http in [*self._idle, *self._active]:
            await http.aclose()
