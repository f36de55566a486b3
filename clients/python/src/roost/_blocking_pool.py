"""The connections of a blocking client."""

import contextvars
import threading
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import cast

import httpx

from ._exchange import Attempt, Watchdog
from ._pool import HttpPool


class BlockingPool:
    """Sends attempts. Thread-safe."""

    def __init__(self, create_http: Callable[[], httpx.Client]) -> None:
        self._clients = HttpPool(create_http)

    def send_attempt(self, attempt: Attempt) -> httpx.Response | Exception:
        if attempt.watchdog is None:
            return self._send_request(attempt)
        request: Future[httpx.Response | Exception] = Future()

        def complete_request() -> None:
            try:
                request.set_result(self._send_request(attempt))
            except BaseException as failure:
                request.set_exception(failure)

        # httpx cannot interrupt a read, so an abandoned request runs until its response or timeout.
        context = contextvars.copy_context()
        threading.Thread(target=context.run, args=[complete_request], daemon=True).start()
        return self._run_watchdog(attempt.watchdog, request) or request.result()

    def close(self) -> None:
        # A TLS read in another thread would continue on whichever file gets the descriptor next.
        for http in self._clients.mark_closed(includes_active=False):
            http.close()

    def _run_watchdog(
        self, watchdog: Watchdog, request: Future[httpx.Response | Exception]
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
                outcome = self._send_request(step)
            else:
                wait([request], timeout=step)
        return None

    def _send_request(self, attempt: Attempt) -> httpx.Response | Exception:
        body = attempt.content
        content = None if body is None else body.read_blocks()
        http = self._clients.acquire_client(attempt.selector.address_index)
        outcome: httpx.Response | Exception | None = None
        try:
            outcome = http.request(
                **attempt.arguments,
                content=content,
                extensions={"trace": attempt.handle_trace_event},
            )
        except Exception as failure:
            outcome = failure
        finally:
            if unused := self._clients.release_client(
                http, attempt.selector.address_index, outcome
            ):
                unused.close()
        return outcome
