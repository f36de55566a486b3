"""Checks over the native protocol, against fake readers."""

import asyncio
import multiprocessing
import random
import signal
import socket
import ssl
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy
import pytest
from fake_readers import (
    OVERLOADED,
    RANGE_SHIFT,
    SEGMENT_NOT_FOUND,
    STORE_UNAVAILABLE,
    FakeReader,
    Frame,
)
from mock_servers import BlockingAdapter

import roost

TIMEOUT_SECONDS = 20
FIRST_IDS = [index << RANGE_SHIFT for index in range(3)]
"""The first id of each reader."""
MIXED_IDS = [first_id + offset for offset in range(5) for first_id in FIRST_IDS]
MIXED_ANSWERS = [id % 2 == 1 for id in MIXED_IDS]

CreateClient = Callable[..., Any]
asyncio_only = pytest.mark.parametrize("client_type", [BlockingAdapter])
blocking_only = pytest.mark.parametrize("client_type", [roost.Client])


def wait_until(condition: Callable[[], object], action: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline
        action()
        time.sleep(0.002)


@pytest.fixture(autouse=True)
def disable_suspicion(monkeypatch: pytest.MonkeyPatch) -> None:
    """A slow machine must not move a test's checks to other readers."""
    monkeypatch.setattr("roost._native.endpoint._SUSPICION_TICK_COUNT", -1)
    monkeypatch.setattr("roost._native.endpoint._TIMEOUT_TICK_COUNT", 10_000)


@pytest.fixture
def fleet() -> Iterator[list[FakeReader]]:
    readers: list[FakeReader] = []
    for _ in FIRST_IDS:
        FakeReader(readers)
    yield readers
    for reader in readers:
        reader.close()


@pytest.fixture(params=[roost.Client, BlockingAdapter])
def client_type(request: pytest.FixtureRequest) -> Any:
    return request.param


@pytest.fixture
def create_client(client_type: Any) -> Iterator[CreateClient]:
    with ExitStack() as resources:

        def create(url: str, **settings: Any) -> Any:
            client = client_type(url, **{"check_timeout": TIMEOUT_SECONDS, **settings})
            resources.callback(client.close)
            return client

        yield create


@pytest.fixture
def client(fleet: list[FakeReader], create_client: CreateClient) -> Any:
    return connect_to_all(create_client(fleet[0].url), fleet)


def connect_to_all(client: Any, fleet: list[FakeReader]) -> Any:
    """Return once each reader gets exactly its own id, with the readers' records cleared."""

    def check_first_ids() -> None:
        for reader in fleet:
            reader.frames.clear()
        client.contains_each("a", FIRST_IDS[: len(fleet)])

    def is_routed() -> bool:
        received = [[frame.ids for frame in reader.frames] for reader in fleet]
        return received == [[[id]] for id in FIRST_IDS[: len(fleet)]]

    wait_until(is_routed, check_first_ids)
    for reader in fleet:
        reader.frames.clear()
        reader.request_lines.clear()
    return client


def test_each_id_goes_to_its_replica_and_returns_in_order(
    fleet: list[FakeReader], client: Any
) -> None:
    assert client.contains_each("a", MIXED_IDS) == roost.Result(MIXED_ANSWERS, {"a": 1})
    assert client.contains_array("a", MIXED_IDS).value.tolist() == MIXED_ANSWERS
    assert client.contains("a", FIRST_IDS[2] + 1).value is True
    assert client.contains_each("a", []).value == []

    assert [reader.frames[0].ids for reader in fleet] == [MIXED_IDS[i::3] for i in range(3)]
    assert fleet[2].frames[2].ids == [FIRST_IDS[2] + 1]
    assert fleet[2].frames[2].timeout_ms == TIMEOUT_SECONDS * 1000
    assert fleet[2].hello_payloads == [struct.pack("<HQ", 2, 102)]
    assert not fleet[0].http_check_count


@pytest.mark.parametrize("has_numpy", [False, True])
def test_shuffled_batches_of_any_size_and_spread_keep_their_order(
    fleet: list[FakeReader], client: Any, monkeypatch: pytest.MonkeyPatch, has_numpy: bool
) -> None:
    monkeypatch.setitem(sys.modules, "numpy", numpy if has_numpy else None)
    generator = random.Random(1)
    for size, first_id, last_id in [
        (200, FIRST_IDS[2], FIRST_IDS[2] + 9),
        (200, FIRST_IDS[1], FIRST_IDS[2] - 1),
        (1, 0, 2**32 - 1),
        (10_000, 0, 2**32 - 1),
        (200, 2**32 - 2, 2**32 - 1),
    ]:
        ids = [generator.randint(first_id, last_id) for _ in range(size)]
        assert client.contains_each("a", ids).value == [id % 2 == 1 for id in ids]

    for index, reader in enumerate(fleet):
        assert {(id >> RANGE_SHIFT) % 3 for frame in reader.frames for id in frame.ids} == {index}
    assert not fleet[0].http_check_count


def test_older_parts_are_sent_again_with_the_newest_version(
    fleet: list[FakeReader], client: Any
) -> None:
    def answer_by_version(frame: Frame) -> None:
        frame.send_answers(None if frame.version == 2 else [0] * len(frame.ids), frame.version)

    fleet[0].handle_check = fleet[2].handle_check = answer_by_version
    fleet[1].handle_check = lambda frame: frame.send_answers(version=2)

    assert client.contains_each("a", MIXED_IDS) == roost.Result(MIXED_ANSWERS, {"a": 2})
    assert len(fleet[1].frames) == 1
    assert [(f.flags & 1, f.version, f.tag) for f in fleet[2].frames] == [(0, 1, 1), (1, 2, 2)]


def test_parts_from_different_objects_are_no_answer(fleet: list[FakeReader], client: Any) -> None:
    fleet[1].handle_check = lambda frame: frame.send_answers(tag=7)

    with pytest.raises(roost.RoostError, match=r"^corrupt_data"):
        client.contains_each("a", MIXED_IDS)


def test_a_check_requires_every_version_that_the_client_has_seen(
    fleet: list[FakeReader], client: Any
) -> None:
    fleet[1].handle_check = lambda frame: frame.send_answers(version=5)
    fleet[0].handle_check = lambda frame: frame.send_answers(version=frame.version)
    client.contains("(a)", 0)
    client.contains("a", FIRST_IDS[1])
    client.contains("(a)", 0)
    client.last_seen.record_versions({"a": 9}, {"a": f"{9:016x}"})
    client.contains("(a)", 0)
    client.contains("(a)", 0)

    assert [(frame.expression, frame.version, frame.tag) for frame in fleet[0].frames] == [
        ("(a)", 1, 1),
        ("(a)", 5, 5),
        (f"(a@>=5~{5:016x})", 9, 9),
        ("(a)", 9, 9),
    ]


@pytest.mark.parametrize(
    "send_reply",
    [
        lambda frame: frame.send_answers([]),
        lambda frame: frame.send_answers([2]),
        lambda frame: frame.send_answers([0, 0]),
        lambda frame: frame.send_frame(0, b"\0"),
        lambda frame: frame.send_error(200),
        lambda frame: frame.connection.sendall(b"HTTP/1.1 200 OK\r\n\r\n"),
        lambda frame: frame.connection.shutdown(socket.SHUT_RDWR),
    ],
)
def test_a_failed_connection_costs_no_retry_and_gives_no_answer(
    fleet: list[FakeReader], create_client: CreateClient, send_reply: Callable[[Frame], None]
) -> None:
    client = connect_to_all(create_client(fleet[0].url, retry_timeout=0), fleet)
    for reader in fleet:
        reader.handle_check = send_reply

    assert client.contains("a", 1).value is True
    assert fleet[0].http_check_count == 1


def test_only_the_refused_part_is_retried_after_its_hint(
    fleet: list[FakeReader], client: Any
) -> None:
    def refuse_once(frame: Frame) -> None:
        fleet[1].handle_check = Frame.send_answers
        frame.send_error(OVERLOADED, retry_after_ms=200)

    fleet[1].handle_check = refuse_once
    start_time = time.monotonic()

    assert client.contains_each("a", MIXED_IDS).value == MIXED_ANSWERS
    assert time.monotonic() - start_time >= 0.2
    assert [len(reader.frames) for reader in fleet] == [1, 2, 1]


def test_retries_end_at_the_retry_timeout(
    fleet: list[FakeReader], create_client: CreateClient
) -> None:
    client = connect_to_all(create_client(fleet[0].url, retry_timeout=0.1), fleet)
    fleet[0].handle_check = lambda frame: frame.send_error(OVERLOADED)

    with pytest.raises(roost.RoostError, match=r"^overloaded"):
        client.contains("a", 1)


def test_checks_leave_a_reader_without_its_store(fleet: list[FakeReader], client: Any) -> None:
    fleet[1].handle_check = lambda frame: frame.send_error(STORE_UNAVAILABLE)

    assert client.contains("a", FIRST_IDS[1] + 1).value is True
    assert not fleet[0].http_check_count


def test_checks_leave_a_paused_reader_and_return_to_it(
    fleet: list[FakeReader], create_client: CreateClient, monkeypatch: pytest.MonkeyPatch
) -> None:
    client = connect_to_all(create_client(fleet[0].url, retry_timeout=0), fleet)
    monkeypatch.undo()
    fleet[1].is_paused = True
    assert client.contains_each("a", MIXED_IDS).value == MIXED_ANSWERS

    fleet[1].is_paused = False
    fleet[1].send_unsolicited_reply()
    wait_until(lambda: fleet[1].frames, lambda: client.contains("a", FIRST_IDS[1]))


def test_a_check_that_a_responsive_reader_never_answers_times_out(
    fleet: list[FakeReader], create_client: CreateClient
) -> None:
    client = connect_to_all(create_client(fleet[0].url, retry_timeout=0), fleet)
    getattr(client, "client", client)._native_settings.check_timeout = 0.1
    fleet[1].handle_check = lambda _: None

    with pytest.raises(roost.RoostError, match=r"^unreachable"):
        client.contains("a", FIRST_IDS[1])


def test_an_http_proxy_gets_only_http(fleet: list[FakeReader], create_client: CreateClient) -> None:
    proxy = fleet[0]
    proxy.accepts_upgrade = False
    client = create_client(proxy.url)

    def check_id() -> None:
        assert client.contains("a", 1).value is True

    wait_until(lambda: proxy.request_lines.count(b"GET /readyz HTTP/1.1\r\n") >= 2, check_id)
    assert not any(reader.hello_payloads for reader in fleet)


@pytest.mark.parametrize("reason", ["setting", "environment"])
def test_the_native_protocol_is_not_tried(
    fleet: list[FakeReader],
    create_client: CreateClient,
    monkeypatch: pytest.MonkeyPatch,
    reason: str,
) -> None:
    if reason == "environment":
        monkeypatch.setenv("http_proxy", fleet[1].url)
        monkeypatch.setenv("no_proxy", "example.invalid")
    client = create_client(fleet[0].url, native=reason != "setting")
    for _ in range(20):
        client.contains("a", 1)

    assert sum(len(reader.request_lines) for reader in fleet) == 20


@pytest.mark.parametrize("fault", ["silent", "refused", "another store"])
def test_the_url_answers_for_members_that_cannot_be_used(
    fleet: list[FakeReader], create_client: CreateClient, fault: str
) -> None:
    seed = FakeReader([*fleet])
    seed._fleet = fleet
    for reader in fleet:
        reader.is_paused = fault == "silent"
        reader.store_id = "2-url" if fault == "another store" else reader.store_id
        if fault == "refused":
            reader.close()
    client = create_client(seed.url, retry_timeout=0)

    def check_ids() -> None:
        assert client.contains_each("a", MIXED_IDS).value == MIXED_ANSWERS

    wait_until(lambda: len(seed.frames) >= 30, check_ids)
    seed.close()
    assert not any(reader.frames for reader in fleet)


def test_members_get_the_tls_and_the_token_of_the_url(
    create_client: CreateClient, tmp_path: Path
) -> None:
    key, certificate = tmp_path / "key.pem", tmp_path / "certificate.pem"
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test"
    options = ["-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate]
    subprocess.run([*command.split(), *map(str, options)], check=True, capture_output=True)
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(certificate, key)
    fleet: list[FakeReader] = []
    for _ in FIRST_IDS:
        FakeReader(fleet, server_context)
    # The certificate lacks this name.
    fleet[2].advertised_address = fleet[2].advertised_address.replace("127.0.0.1", "localhost")
    context = ssl.create_default_context(cafile=certificate)
    client = connect_to_all(create_client(fleet[0].url, ssl_context=context, token="t"), fleet[:2])

    for _ in range(10):
        assert client.contains_each("a", MIXED_IDS * 600).value == MIXED_ANSWERS * 600
    for reader in fleet:
        reader.close()
    assert fleet[1].hello_payloads == [struct.pack("<HQ", 2, 101) + b"t"]
    assert not fleet[2].hello_payloads


def test_a_forked_child_opens_its_own_connections(fleet: list[FakeReader], client: Any) -> None:
    def check_in_child() -> None:
        for _ in range(50):
            assert client.contains("a", 1)

    client.contains("a", 2)
    child = multiprocessing.get_context("fork").Process(target=check_in_child, daemon=True)
    child.start()
    child.join(TIMEOUT_SECONDS)
    client.contains("a", 2)

    assert child.exitcode == 0
    parent_connections = {frame.connection for frame in fleet[0].frames if frame.ids == [2]}
    assert len(parent_connections) == 1
    assert all(f.connection not in parent_connections for f in fleet[0].frames if f.ids == [1])


@asyncio_only
def test_a_merged_checks_miss_or_error_delays_no_other(
    fleet: list[FakeReader], client: BlockingAdapter
) -> None:
    def answer_cached_ids(frame: Frame) -> None:
        frame.send_answers([2 if id in (3, 5) else id % 2 for id in frame.ids])

    async def check_concurrently() -> None:
        tasks = [asyncio.create_task(client.client.contains("a", id)) for id in range(7)]
        miss, failure = tasks.pop(3), tasks.pop(4)
        answers = [result.value for result in await asyncio.gather(*tasks)]
        assert answers == [False, True, False, False, False]
        # The first check waited for no other.
        assert [frame.ids for frame in fleet[0].frames] == [[0], [1, 2, 3, 4, 5, 6]]
        fleet[0].frames[1].send_error(SEGMENT_NOT_FOUND, index=4)
        with pytest.raises(roost.SegmentNotFoundError):
            await failure
        fleet[0].frames[1].send_answers([1], version=2, index=2)
        assert await miss == roost.Result(True, {"a": 2})

    fleet[0].handle_check = answer_cached_ids
    client.run_coroutine(check_concurrently())


@asyncio_only
def test_a_cancelled_batch_is_cancelled_at_its_readers(
    fleet: list[FakeReader], client: BlockingAdapter
) -> None:
    async def cancel_batch() -> None:
        task = asyncio.create_task(client.client.contains_each("a", MIXED_IDS))
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])

    fleet[1].handle_check = fleet[2].handle_check = lambda _: None
    client.run_coroutine(cancel_batch())
    wait_until(
        lambda: fleet[1].cancelled_ids and fleet[2].cancelled_ids,
        lambda: client.run_coroutine(asyncio.sleep(0.01)),
    )

    assert fleet[2].cancelled_ids == [fleet[2].frames[0].request_id]


@asyncio_only
def test_unused_http_connections_are_closed(
    fleet: list[FakeReader], create_client: CreateClient, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("roost._async_pool._IDLE_TIMEOUT_SECONDS", 0.01)
    client = create_client(fleet[0].url, native=False)
    client.contains("a", 1)

    wait_until(
        lambda: fleet[0].connections[0].fileno() < 0,
        lambda: client.run_coroutine(asyncio.sleep(0.01)),
    )


@blocking_only
def test_threads_share_connections_and_wait_for_no_others_miss(
    fleet: list[FakeReader], client: roost.Client
) -> None:
    def check_ids(thread_index: int) -> bool:
        ids = [FIRST_IDS[index % 2] + thread_index + index // 2 for index in range(200)]
        return all(client.contains("a", id).value == (id % 2 == 1) for id in ids)

    fleet[2].handle_check = lambda _: None
    with ThreadPoolExecutor(9) as executor:
        miss = executor.submit(client.contains, "a", FIRST_IDS[2])
        wait_until(lambda: fleet[2].frames, lambda: None)
        assert all(executor.map(check_ids, range(8)))
        later_results = executor.map(check_ids, range(8))
        fleet[2].frames[0].send_answers()
        assert all(later_results)
        assert miss.result().value is False
    assert len(fleet[1].hello_payloads) == 1


@blocking_only
def test_the_reply_to_an_interrupted_check_answers_no_other(
    fleet: list[FakeReader], client: roost.Client
) -> None:
    def interrupt_caller(frame: Frame) -> None:
        fleet[0].handle_check = send_both_answers
        signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGUSR1)

    def send_both_answers(_: Frame) -> None:
        for frame in fleet[0].frames:
            frame.send_answers()

    fleet[0].handle_check = interrupt_caller
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            client.contains("a", 1)
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)

    assert client.contains("a", 2).value is False


def test_a_closed_client_refuses_checks(client: Any) -> None:
    client.close()

    with pytest.raises(RuntimeError, match="closed"):
        client.contains("a", 1)


@pytest.mark.parametrize("native", [True, False])
def test_an_async_client_follows_its_caller_to_another_event_loop(
    fleet: list[FakeReader], native: bool
) -> None:
    client = roost.AsyncClient(fleet[0].url, native=native)

    assert [asyncio.run(client.contains("a", id)).value for id in range(6)] == [False, True] * 3
    asyncio.run(client.aclose())
    with pytest.raises(RuntimeError, match="the client is closed"):
        asyncio.run(client.contains("a", 1))
