"""The connections of an asyncio client."""

import asyncio
from collections.abc import Callable
from typing import cast

import httpx

from ._exchange import Attempt, Watchdog
from ._pool import ClientClosedError, HttpPool

# An addition holds its connection until it is published. Many systems allow 1,024 descriptors.
MAX_CONCURRENT_CALLS = 400
_CANCELLATION_INTERVAL_SECONDS = 0.5
# httpx reuses no older connection, but closes it only at its next request.
_IDLE_TIMEOUT_SECONDS = 5.0


class AsyncPool:
    """Sends the attempts to one service. A call holds `semaphore` for all of its attempts."""

    def __init__(self, create_http: Callable[[], httpx.AsyncClient]) -> None:
        self.semaphore = asyncio.Semaphore(MAX_CONCURRENT_CALLS)
        self._clients = HttpPool(create_http)
        self._idle_timer: asyncio.TimerHandle | None = None
        self._closings: set[asyncio.Task[None]] = set()

    async def send_attempt(self, attempt: Attempt) -> httpx.Response | Exception:
        request = asyncio.ensure_future(self._send_request(attempt))
        try:
            if attempt.watchdog is not None and (
                failure := await self._run_watchdog(attempt.watchdog, request)
            ):
                return failure
            return await asyncio.shield(request)
        finally:
            await _cancel_request(request)

    async def aclose(self) -> None:
        for http in self._clients.mark_closed(includes_active=True):
            await http.aclose()
        await asyncio.gather(*self._closings)

    def _restart_idle_timer(self) -> None:
        """The connections of a burst of checks stay unused once the native protocol takes over."""
        if self._idle_timer:
            self._idle_timer.cancel()
        loop = asyncio.get_running_loop()
        self._idle_timer = loop.call_later(_IDLE_TIMEOUT_SECONDS, self._close_idle_clients)

    def _close_idle_clients(self) -> None:
        for http in self._clients.remove_idle_clients():
            closing = asyncio.create_task(http.aclose())
            self._closings.add(closing)
            closing.add_done_callback(self._closings.discard)

    async def _run_watchdog(
        self, watchdog: Watchdog, request: asyncio.Future[httpx.Response | Exception]
    ) -> Exception | None:
        """Return the reason to abandon `request`, or None to wait for it."""
        outcome = None
        while not request.done():
            try:
                step = watchdog.send(outcome)
            except StopIteration as stop:
                return cast(Exception | None, stop.value)
            outcome = None
            if isinstance(step, Attempt):
                outcome = await self.send_attempt(step)
            else:
                await asyncio.wait([request], timeout=step)
        return None

    async def _send_request(self, attempt: Attempt) -> httpx.Response | Exception:
        body = attempt.content
        content = None if body is None else body.read_blocks_async()
        try:
            http = self._clients.acquire_client(attempt.selector.address_index, attempt.is_cleanup)
        except ClientClosedError as failure:
            return failure
        outcome: httpx.Response | Exception | None = None
        try:
            outcome = await http.request(
                **attempt.arguments,
                extensions={"trace": attempt.handle_trace_event_async},
                content=content,
            )
        except Exception as failure:
            outcome = failure
        finally:
            self._restart_idle_timer()
            if unused := self._clients.release_client(
                http, attempt.selector.address_index, outcome
            ):
                await unused.aclose()
        return outcome


async def _cancel_request(request: asyncio.Future[httpx.Response | Exception]) -> None:
    """Repeat the cancellation, which anyio absorbs if it arrives just as a connection opens."""
    if request.cancel():
        try:
            await asyncio.wait([request], timeout=_CANCELLATION_INTERVAL_SECONDS)
        finally:
            await _cancel_request(request)
