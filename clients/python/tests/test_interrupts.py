"""A call is interrupted, cancelled or closed at each of its steps."""

import asyncio
import gc
import inspect
import itertools
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field
from datetime import datetime, timezone
from types import FrameType
from typing import Any

import httpx
import pytest
from conftest import Cluster
from fake_readers import FakeReader
from mock_servers import PUBLISHED, MockServers, create_error

import roost
from roost._async_pool import AsyncPool
from roost._blocking_pool import BlockingPool
from roost._exchange import Attempt

TIMEOUT_SECONDS = 20
EVENTS = [roost.Event(1, "add", datetime(2027, 1, 1, tzinfo=timezone.utc))]
WRITES: dict[str, Callable[[Any], Any]] = {
    "load": lambda client: client.remove_ids("a", [1]),
    "policy": lambda client: client.update_policy("a", max_removed_share=0.5),
    "events": lambda client: client.publish_events("a", EVENTS),
}


class JobTimeoutError(Exception):
    """As a signal handler raises it."""


@contextmanager
def raise_at_step(step_index: int, error: BaseException) -> Iterator[list[BaseException]]:
    """Raise `error` where a signal handler could: when a function begins, or a builtin returns."""
    step_indexes, raised = itertools.count(), []

    def handle_event(frame: FrameType, event: str, _: object) -> None:
        is_in_client = frame.f_globals.get("__name__", "").startswith("roost.")
        # A generator's "call" is also its finalizer, and an exception there skips its handlers.
        is_generator = frame.f_code.co_flags & inspect.CO_GENERATOR
        is_step = event == "c_return" or (event == "call" and not is_generator)
        if is_in_client and is_step and next(step_indexes) == step_index:
            raised.append(error)
            raise error

    gc.disable()  # The finalizer of another test's client is no step, and ignores exceptions.
    sys.setprofile(handle_event)
    try:
        yield raised
    finally:
        sys.setprofile(None)
        gc.enable()


@dataclass
class FakeWriter:
    """Loses the response to a write's first attempt, which stays open until a request ends it."""

    is_open: bool = False
    is_published: bool = False
    attempt_count: int = 0
    on_attempt: Callable[[], object] = field(default=lambda: None)

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        body = PUBLISHED.json() | {"age_ms": 1 << 40, "revision": 1, "retention_seconds": 0}
        body["max_removed_share"] = 0.5
        if "/loads/" in request.url.path or list(request.url.params) == ["revision"]:
            self.is_open = False
            body["cancelled"] = not self.is_published
        elif request.method != "GET":
            self.attempt_count += 1
            self.is_open = self.attempt_count == 1
            self.is_published = not self.is_open
        self.on_attempt()
        if self.is_open:
            raise httpx.ReadError("")
        return httpx.Response(200, json=body)


def check_outcome(writer: FakeWriter, error: BaseException | None, write: str) -> None:
    """A write that may still commit is ended, or else is reported as unknown."""
    if isinstance(error, roost.RoostError) and error.code == "outcome_unknown":
        assert write == "events"
    elif write != "events" or isinstance(error, Exception):
        assert not writer.is_open, repr(error)
    assert writer.is_published or error is not None


@pytest.fixture(autouse=True)
def remove_backoff(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("roost._retries._INITIAL_BACKOFF_SECONDS", 0)


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("error_type", [SystemExit, JobTimeoutError])
def test_an_interrupt_at_any_step_leaves_no_write_open(
    monkeypatch: pytest.MonkeyPatch, write: str, error_type: type[BaseException]
) -> None:
    def send_attempt(_: BlockingPool, attempt: Attempt) -> httpx.Response | Exception:
        try:
            return writer.handle_request(
                httpx.Request(attempt.arguments["method"], attempt.arguments["url"])
            )
        except httpx.ReadError as failure:
            return failure

    monkeypatch.setattr(BlockingPool, "send_attempt", send_attempt)
    ssl_context = httpx.create_ssl_context()
    attempt_counts = set()
    for step_index in itertools.count():
        writer, error = FakeWriter(), None
        with roost.Client(writers="http://writer", ssl_context=ssl_context) as client:
            try:
                with raise_at_step(step_index, error_type()) as raised:
                    WRITES[write](client)
            except (error_type, roost.RoostError) as failure:
                error = failure
        check_outcome(writer, error, write)
        if not raised:
            break
        assert error is raised[0] or error_type is JobTimeoutError
        attempt_counts.add(writer.attempt_count)
    assert attempt_counts == {0, 1, 2}


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("request_index", range(3))
def test_a_close_at_any_request_leaves_no_write_open(write: str, request_index: int) -> None:
    def close_client() -> None:
        if next(request_indexes) == request_index:
            client.close()

    writer, error, request_indexes = FakeWriter(on_attempt=close_client), None, itertools.count()
    client = roost.Client(writers="http://writer")
    transport = httpx.MockTransport(writer.handle_request)
    pool = client._connections.get_value().pool
    pool._clients._create_http = lambda: httpx.Client(transport=transport)
    try:
        WRITES[write](client)
    except (RuntimeError, roost.RoostError) as failure:
        error = failure
    check_outcome(writer, error, write)


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("actions", [["cancel"], ["close"], ["cancel", "close"]], ids="+".join)
def test_a_cancellation_or_close_at_any_await_leaves_no_write_open(
    write: str, actions: list[str]
) -> None:
    ssl_context = httpx.create_ssl_context()

    async def run_write(step_count: int) -> bool:
        """Return whether the write had ended within `step_count` iterations of the loop."""

        async def handle_request(request: httpx.Request) -> httpx.Response:
            try:
                return writer.handle_request(request)
            finally:
                await asyncio.sleep(0)

        writer, transport = FakeWriter(), httpx.MockTransport(handle_request)
        async with roost.AsyncClient(writers="http://writer", ssl_context=ssl_context) as client:
            pools = client._connections.get_value().pools
            pools["writer"] = AsyncPool(lambda: httpx.AsyncClient(transport=transport))
            task: asyncio.Task[Any] = asyncio.create_task(WRITES[write](client))
            for _ in range(step_count):
                await asyncio.sleep(0)
            has_ended = task.done()
            if "cancel" in actions:
                task.cancel()
            if "close" in actions:
                await client.aclose()
            result = (await asyncio.gather(task, return_exceptions=True))[0]
        check_outcome(writer, result if isinstance(result, BaseException) else None, write)
        return has_ended

    assert next(count for count in itertools.count() if asyncio.run(run_write(count))) > 4


@pytest.mark.parametrize("last_outcome", [None, create_error(422, "guard_refused")])
def test_events_with_an_unanswered_attempt_have_an_unknown_outcome(
    servers: MockServers, last_outcome: httpx.Response | None
) -> None:
    client = servers.create_client(None, last_outcome, retry_timeout=30 if last_outcome else 0)

    with pytest.raises(roost.OutcomeUnknownError, match=r"^outcome_unknown: repeat publish_events"):
        client.publish_events("a", EVENTS)


def test_a_closed_client_reports_that_it_sent_nothing(servers: MockServers) -> None:
    client = servers.create_client()
    client.close()

    with pytest.raises(RuntimeError, match="closed"):
        client.add_ids("a", [1], roost.LoadOptions(load_id="x", start_version=1))
    assert not servers.requests


def test_httpx_never_runs_where_a_signal_handler_could_raise() -> None:
    module_names = set()
    with closing(MockServers(uses_asyncio=False)) as servers:
        client = servers.create_client(PUBLISHED)
        sys.setprofile(lambda frame, *_: module_names.add(frame.f_globals["__name__"]))
        try:
            client.add_ids("a", [1])
        finally:
            sys.setprofile(None)

    assert not [name for name in module_names if name.startswith("httpcore")]


@pytest.fixture
def reader() -> Iterator[FakeReader]:
    with closing(FakeReader([])) as started:
        yield started


@pytest.mark.parametrize("error_type", [KeyboardInterrupt, TimeoutError])
@pytest.mark.parametrize("ids", [1, [1, 2]], ids=["check", "batch"])
def test_an_interrupt_at_any_step_of_a_check_blocks_no_other_thread(
    reader: FakeReader, error_type: type[BaseException], ids: Any
) -> None:
    def check_ids() -> None:
        answers.extend(client.contains("a", id).value for id in (3, 4))

    with roost.Client(reader.url) as client:
        driver = client._connections.get_value().driver
        check = client.contains if ids == 1 else client.contains_each
        for step_index in itertools.count():
            reader.frames.clear()
            while not reader.frames:
                client.contains("a", 1)
            # The other thread's check is queued first, so the interrupted call sends it.
            answers: list[bool] = []
            other = threading.Thread(target=check_ids, daemon=True)
            with driver._lock, suppress(error_type):
                driver.dispatcher.queued_checks.clear()
                other.start()
                while not driver.dispatcher.queued_checks:
                    time.sleep(0)
                with raise_at_step(step_index, error_type()) as raised:
                    assert check("a", ids).value in (True, [True, False])
            other.join(TIMEOUT_SECONDS)
            assert answers == [True, False], f"step {step_index}"
            if not raised:
                break
    assert step_index > 10


def test_an_unclosed_async_client_closes_its_connections(reader: FakeReader) -> None:
    async def abandon_client() -> None:
        client = roost.AsyncClient(reader.url)
        while not reader.frames:
            await client.contains("a", 1)
        endpoints = client._get_driver().dispatcher.router.list_endpoints()
        await client._connections.get_value().pools["reader"].aclose()
        del client
        gc.collect()
        await asyncio.sleep(0)
        assert not any(endpoint.is_usable for endpoint in endpoints)

    asyncio.run(abandon_client())


def test_a_call_starts_no_thread_while_the_interpreter_finalizes(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    with roost.Client(**cluster.settings) as client, monkeypatch.context() as patch:
        patch.setattr("sys.is_finalizing", lambda: True)
        patch.setattr("_thread.start_new_thread", lambda *_: pytest.fail("it would never run"))

        assert client.publish_ids("finalizing", [1]).cardinality == 1
