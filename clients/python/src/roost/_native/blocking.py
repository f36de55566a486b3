"""Runs a dispatcher on its callers' threads."""

import select
import threading
import time
from collections.abc import Callable
from typing import Any

from .._check import BatchStep
from .dispatcher import Dispatcher, Outcome
from .endpoint import TICK_SECONDS
from .settings import NativeSettings


class _Waiter:
    is_done = False
    outcome: Any = None
    condition: threading.Condition | None = None

    def done(self) -> bool:
        return self.is_done

    def set_result(self, outcome: Any) -> None:
        self.outcome = outcome
        self.is_done = True
        if self.condition:
            self.condition.notify()


class BlockingDriver:
    """Thread-safe, with no thread of its own, which a fork would lose.

    One waiting caller at a time polls the sockets for all. `_lock` guards the dispatcher, and is
    free during that wait. Checks that queue up behind the lock are merged.
    """

    def __init__(self, settings: NativeSettings) -> None:
        self.dispatcher = Dispatcher(settings, self)
        self._handlers: dict[int, Callable[[], None]] = {}
        # The module `selectors` would add a tenth to the CPU time of a check.
        self._poller: Any = None
        self._tick_timeout = 0.0
        # A signal handler may close the client.
        self._lock = threading.RLock()
        self._polling_thread: int | None = None
        self._followers: dict[_Waiter, None] = {}
        self._tick_time = 0.0

    def watch_socket(self, descriptor: int, is_writing: bool, handler: Callable[[], None]) -> None:
        if self._poller is None:
            self._poller = select.epoll() if hasattr(select, "epoll") else select.poll()
            self._tick_timeout = TICK_SECONDS * (1 if hasattr(select, "epoll") else 1000)
        self._handlers[descriptor] = handler
        self._poller.register(descriptor, select.POLLIN | (select.POLLOUT if is_writing else 0))

    def forget_socket(self, descriptor: int) -> None:
        if self._handlers.pop(descriptor, None):
            self._poller.unregister(descriptor)

    def check_id(self, expression: str, id: int) -> Any:
        """Return a `Result`, or the `Outcome` of a failure."""
        dispatcher, waiter = self.dispatcher, _Waiter()
        dispatcher.queued_checks.append((dispatcher.get_query(expression), id, waiter))
        self._run_until_done(dispatcher.send_queued_checks, [waiter])
        return waiter.outcome

    def run_step(self, step: BatchStep) -> list[Outcome]:
        waiters: list[_Waiter] = []

        def create_waiter() -> _Waiter:
            waiters.append(_Waiter())
            return waiters[-1]

        self._run_until_done(lambda: step.send_parts(self.dispatcher, create_waiter), waiters)
        return [waiter.outcome for waiter in waiters]

    def close(self) -> None:
        with self._lock:
            self.dispatcher.close()
            self._poller = None  # Its descriptor closes once no thread is polling.

    def _run_until_done(self, send_requests: Callable[[], None], waiters: list[_Waiter]) -> None:
        thread = threading.get_ident()
        if self._polling_thread == thread:
            return  # A signal handler has interrupted the poll, so its check takes HTTP.
        try:
            with self._lock:
                try:
                    send_requests()
                except BaseException:
                    self._abort_requests()
                    raise
                if self._polling_thread is None:
                    self._polling_thread = thread
            if self._polling_thread == thread and waiters[0].is_done:
                self._poll_sockets(0)  # Handshakes advance even while HTTP answers all checks.
            for waiter in waiters:
                while not waiter.is_done:
                    if self._polling_thread == thread:
                        self._poll_sockets(self._tick_timeout)
                    else:
                        self._follow_poller(waiter, thread)
        finally:
            with self._lock:
                for waiter in waiters:
                    waiter.is_done = True
                if self._polling_thread == thread or self._polling_thread is None:
                    self._polling_thread = None
                    if self._followers:
                        self._wake_follower()

    def _poll_sockets(self, timeout: float) -> None:
        poller = self._poller
        events = poller.poll(timeout) if poller else ()
        with self._lock:
            try:
                for descriptor, _ in events:
                    if handler := self._handlers.get(descriptor):
                        handler()
                if (now := time.monotonic()) >= self._tick_time:
                    self._tick_time = now + TICK_SECONDS
                    self.dispatcher.run_tick()
            except BaseException:
                self._abort_requests()
                raise

    def _abort_requests(self) -> None:
        """An interrupt may have separated bytes from their frame, or a waiter from its request."""
        self.dispatcher.close_connections()
        for waiter in self._followers:
            if not waiter.is_done:
                waiter.set_result(None)

    def _follow_poller(self, waiter: _Waiter, thread: int) -> None:
        """Return when `waiter` is done, or when this thread has to poll."""
        with self._lock:
            waiter.condition = threading.Condition(self._lock)
            self._followers[waiter] = None
            try:
                while self._polling_thread is not None and not waiter.is_done:
                    waiter.condition.wait()
            finally:
                del self._followers[waiter]
            if self._polling_thread is None:
                self._polling_thread = thread

    def _wake_follower(self) -> None:
        """It polls, or wakes the next when its own call ends."""
        condition = next(iter(self._followers)).condition
        assert condition is not None
        condition.notify()
