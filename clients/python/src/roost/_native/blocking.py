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
    wakeup: "threading.Lock | None" = None
    """Held while its thread sleeps."""

    def done(self) -> bool:
        return self.is_done

    def set_result(self, outcome: Any) -> None:
        self.outcome = outcome
        self.is_done = True
        if self.wakeup:
            self.wake_thread()

    def wake_thread(self) -> None:
        wakeup, self.wakeup = self.wakeup, None
        if wakeup:
            wakeup.release()


class BlockingDriver:
    """Thread-safe, with no thread of its own, which a fork would lose.

    One waiting caller at a time polls the sockets for all. `_lock` guards the dispatcher, and is
    free during that wait. Checks that queue up behind the lock are merged.

    A signal handler may raise at any point, also in a `finally`, so no caller depends on another's
    cleanup:

    - A call holds a lock of its own in a `with` statement, and polls only while it holds that.
    - An interrupted change leaves `_is_changing` set. The next caller then replaces the dispatcher,
      and each call that used the old one ends without an outcome.
    - A sleeping caller looks for both once a tick.
    """

    def __init__(self, settings: NativeSettings) -> None:
        self.dispatcher = Dispatcher(settings, self)
        self._settings = settings
        self._handlers: dict[int, Callable[[], None]] = {}
        # The module `selectors` would add a tenth to the CPU time of a check.
        self._poller: Any = None
        self._tick_timeout = 0.0
        # A signal handler may close the client.
        self._lock = threading.RLock()
        self._is_changing = False
        self._is_closed = False
        self._thread_state = threading.local()
        self._polling_call = threading.Lock()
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
        self._run_until_done(dispatcher, dispatcher.send_queued_checks, [waiter])
        return waiter.outcome

    def run_step(self, step: BatchStep) -> list[Outcome]:
        dispatcher = self.dispatcher
        waiters: list[_Waiter] = []

        def create_waiter() -> _Waiter:
            waiters.append(_Waiter())
            return waiters[-1]

        self._run_until_done(
            dispatcher, lambda: step.send_parts(dispatcher, create_waiter), waiters
        )
        return [waiter.outcome for waiter in waiters]

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            self._close_dispatcher()

    def _close_dispatcher(self) -> None:
        # The poller's descriptor closes once no thread is polling.
        self._handlers, self._poller = {}, None
        self.dispatcher.close()

    def _run_until_done(
        self, dispatcher: Dispatcher, send_requests: Callable[[], None], waiters: list[_Waiter]
    ) -> None:
        outer_call = getattr(self._thread_state, "call", None)
        if outer_call and outer_call.locked():
            return  # A signal handler has interrupted a check, so its own check takes HTTP.
        call = self._thread_state.call = threading.Lock()
        try:
            with call:
                with self._lock:
                    if not self._begin_change(dispatcher):
                        return
                    send_requests()
                    self._is_changing = False
                    if not self._polling_call.locked():
                        self._polling_call = call
                if self._polling_call is call and waiters[0].is_done:
                    # Handshakes advance even while HTTP answers all checks.
                    self._poll_sockets(dispatcher, 0)
                for waiter in waiters:
                    while not waiter.is_done and self.dispatcher is dispatcher:
                        if self._polling_call is call:
                            self._poll_sockets(dispatcher, self._tick_timeout)
                        else:
                            self._follow_poller(waiter, call)
        finally:
            with self._lock:
                for waiter in waiters:
                    waiter.is_done = True
                    self._followers.pop(waiter, None)
                if self._followers and not self._polling_call.locked():
                    # It polls, or wakes the next when its own call ends.
                    follower = next(iter(self._followers))
                    del self._followers[follower]
                    follower.wake_thread()

    def _begin_change(self, dispatcher: Dispatcher) -> bool:
        """Return whether `dispatcher` may be used. The caller holds `_lock`."""
        if self._is_changing:
            # An interrupt may have separated bytes from their frame, or a waiter from its request.
            self._close_dispatcher()
            self.dispatcher = Dispatcher(self._settings, self)
            if self._is_closed:
                self.dispatcher.close()
        is_current = self._is_changing = self.dispatcher is dispatcher
        return is_current

    def _poll_sockets(self, dispatcher: Dispatcher, timeout: float) -> None:
        poller = self._poller
        events = poller.poll(timeout) if poller else ()
        with self._lock:
            if self._begin_change(dispatcher):
                for descriptor, _ in events:
                    if handler := self._handlers.get(descriptor):
                        handler()
                if (now := time.monotonic()) >= self._tick_time:
                    self._tick_time = now + TICK_SECONDS
                    dispatcher.run_tick()
                self._is_changing = False

    def _follow_poller(self, waiter: _Waiter, call: threading.Lock) -> None:
        """Become the poller, or sleep until `waiter` is done or the poller leaves, for a tick."""
        wakeup = threading.Lock()
        wakeup.acquire()
        with self._lock:
            self._followers.pop(waiter, None)
            if waiter.is_done:
                return
            if not self._polling_call.locked():
                self._polling_call = call
                return
            waiter.wakeup = wakeup
            self._followers[waiter] = None
        wakeup.acquire(timeout=TICK_SECONDS)
