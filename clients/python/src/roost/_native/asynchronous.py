"""Runs a dispatcher on an asyncio event loop."""

import asyncio
import os
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from .._check import BatchStep
from .dispatcher import Dispatcher, Outcome
from .endpoint import TICK_SECONDS
from .settings import NativeSettings

# Further calls wait, so that `gather` over a whole audience does not overload the readers.
MAX_CONCURRENT_CHECKS = 2048
MAX_CONCURRENT_BATCHES = 400


class AsyncDriver:
    def __init__(self, settings: NativeSettings, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self.check_semaphore = asyncio.Semaphore(MAX_CONCURRENT_CHECKS)
        self.batch_semaphore = asyncio.Semaphore(MAX_CONCURRENT_BATCHES)
        self.dispatcher = Dispatcher(settings, self)
        self._timer: asyncio.TimerHandle | None = None
        self._pid = os.getpid()

    def watch_socket(self, descriptor: int, is_writing: bool, handler: Callable[[], None]) -> None:
        self.loop.add_reader(descriptor, handler)
        if is_writing:
            self.loop.add_writer(descriptor, handler)

    def forget_socket(self, descriptor: int) -> None:
        self.loop.remove_reader(descriptor)
        self.loop.remove_writer(descriptor)

    def check_id(self, expression: str, id: int) -> asyncio.Future[Any]:
        """The future receives a `Result`, or the `Outcome` of a failure."""
        dispatcher, waiter = self.dispatcher, self.loop.create_future()
        queue = dispatcher.queued_checks
        queue.append((dispatcher.get_query(expression), id, waiter))
        if len(queue) == 1:
            if dispatcher.requests:
                # The tasks that are already runnable add their checks first.
                self.loop.call_soon(self._send_queued_checks)
            else:
                self._send_queued_checks()
        return waiter

    async def run_step(self, step: BatchStep) -> list[Outcome]:
        waiters: list[asyncio.Future[Outcome]] = []

        def create_waiter() -> asyncio.Future[Outcome]:
            waiters.append(self.loop.create_future())
            return waiters[-1]

        try:
            step.send_parts(self.dispatcher, create_waiter)
            self._start_timer()
            return [await waiter for waiter in waiters]
        finally:
            for waiter in waiters:
                waiter.cancel()

    def close(self) -> None:
        self.dispatcher.close()
        if self._timer:
            self._timer.cancel()

    def close_soon(self) -> None:
        """Thread-safe. A forked child leaves the sockets in its parent's selector."""
        if os.getpid() == self._pid:
            with suppress(RuntimeError):  # The loop is closed, and has released the sockets.
                self.loop.call_soon_threadsafe(self.close)

    def _send_queued_checks(self) -> None:
        self.dispatcher.send_queued_checks()
        self._start_timer()

    def _start_timer(self) -> None:
        if self._timer is None:
            self._timer = self.loop.call_later(TICK_SECONDS, self._run_tick)

    def _run_tick(self) -> None:
        self._timer = None
        if self.dispatcher.run_tick():
            self._start_timer()
