"""The connections of a blocking client."""

import _thread
import contextvars
import socket
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import Any, cast
from weakref import WeakKeyDictionary

import httpx

from ._exchange import Attempt, Watchdog
from ._pool import ClientClosedError, HttpPool

_CONNECTED_EVENTS = (".connect_tcp.complete", ".start_tls.complete")


class _Request:
    """One attempt, which another thread may wait for and abort.

    It uses only primitive locks, which an interrupt cannot leave in an inconsistent state.
    """

    def __init__(self, attempt: Attempt) -> None:
        self.attempt = attempt
        self.outcome: httpx.Response | BaseException | None = None
        self.completion = threading.Lock()
        """Released when `outcome` is set."""
        self.completion.acquire()
        self.is_aborted = False
        self.connection: socket.socket | None = None

    def abort(self) -> None:
        """httpx cannot interrupt a read, but a shutdown of its socket does."""
        self.is_aborted = True
        if connection := self.connection:
            with suppress(OSError):
                # The method of a TLS socket would discard its state under the reading thread.
                socket.socket.shutdown(connection, socket.SHUT_RDWR)


class BlockingPool:
    """Sends attempts. Thread-safe.

    httpx does not run on the main thread: an exception of a signal handler can leave one of its
    locks held, and its own cleanup then waits for that lock for ever.
    """

    def __init__(self, create_http: Callable[[], httpx.Client]) -> None:
        self._clients = HttpPool(create_http)
        self._sockets: WeakKeyDictionary[httpx.Client, socket.socket] = WeakKeyDictionary()

    def send_attempt(self, attempt: Attempt) -> httpx.Response | Exception:
        request = _Request(attempt)
        try:
            self._start_request(request)
            if attempt.watchdog and (failure := self._run_watchdog(attempt.watchdog, request)):
                return failure
            if request.outcome is None:
                request.completion.acquire()
        finally:
            if request.outcome is None:
                request.abort()
        if isinstance(request.outcome, httpx.Response | Exception):
            return request.outcome
        raise cast(BaseException, request.outcome)

    def close(self) -> None:
        # A TLS read in another thread would continue on whichever file gets the descriptor next.
        for http in self._clients.mark_closed(includes_active=False):
            http.close()

    def _start_request(self, request: _Request) -> None:
        is_main_thread = threading.get_ident() == threading.main_thread().ident
        # A thread that starts while the interpreter finalizes never runs.
        if (request.attempt.watchdog or is_main_thread) and not sys.is_finalizing():
            # Python 3.12 starts no thread for an `atexit` function.
            with suppress(RuntimeError):
                # `Thread.start` waits on a condition, which an interrupt can leave locked.
                context = contextvars.copy_context()
                _thread.start_new_thread(context.run, (self._complete_request, request))
                return
        self._complete_request(request)

    def _run_watchdog(self, watchdog: Watchdog, request: _Request) -> Exception | None:
        """Return the reason to abandon `request`, or None to wait for it."""
        outcome = None
        while request.outcome is None:
            try:
                step = watchdog.send(outcome)
            except StopIteration as stop:
                return cast(Exception | None, stop.value)
            outcome = None
            if isinstance(step, Attempt):
                outcome = self.send_attempt(step)
            else:
                request.completion.acquire(timeout=step)
        return None

    def _complete_request(self, request: _Request) -> None:
        try:
            request.outcome = self._send_request(request)
        except BaseException as failure:
            request.outcome = failure
        request.completion.release()

    def _send_request(self, request: _Request) -> httpx.Response | Exception:
        attempt, body = request.attempt, request.attempt.content
        address_index = attempt.selector.address_index
        try:
            http = self._clients.acquire_client(address_index, attempt.is_cleanup)
        except ClientClosedError as failure:
            return failure

        def handle_trace_event(event: str, arguments: dict[str, Any]) -> None:
            attempt.handle_trace_event(event, arguments)
            if event.endswith(_CONNECTED_EVENTS):
                self._sockets[http] = arguments["return_value"].get_extra_info("socket")
            elif event.endswith(".send_request_headers.started"):
                request.connection = self._sockets.get(http)
                if request.is_aborted:
                    raise httpx.WriteError("the attempt was aborted")

        outcome: httpx.Response | Exception | None = None
        try:
            outcome = http.request(
                **attempt.arguments,
                content=None if body is None else body.read_blocks(),
                extensions={"trace": handle_trace_event},
            )
        except Exception as failure:
            outcome = failure
        finally:
            request.connection = None
            if unused := self._clients.release_client(
                http, address_index, None if request.is_aborted else outcome
            ):
                unused.close()
        return outcome
