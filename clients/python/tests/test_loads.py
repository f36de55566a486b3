"""The start version and the outcome of loads, against scripted servers."""

import asyncio
import pickle
import threading
import time
import tracemalloc
from collections.abc import Callable, Iterator
from dataclasses import replace
from datetime import datetime, timezone
from pathlib import Path

import httpx
import pytest
from mock_servers import PUBLISHED, MockServers, Outcome, create_error, create_version

import roost

UNKNOWN = create_error(503, "outcome_unknown", base=9)
CONFLICT = create_error(409, "conflict")
REFUSED = create_error(422, "guard_refused")


def get_sent_values(servers: MockServers, parameter: str) -> set[str | None]:
    return {request.parameters.get(parameter) for request in servers.requests}


@pytest.mark.parametrize(
    "run_load",
    [
        lambda client: client.publish_ids("a", iter([1])),
        lambda client: client.publish_file("a", __file__, format="text"),
        lambda client: client.add_ids("a", iter([1])),
        lambda client: client.remove_ids("a", iter([1])),
        lambda client: client.freeze_query("a", "b"),
        lambda client: client.roll_back_segment("a", 1),
        lambda client: client.delete_segment("a"),
    ],
)
def test_retries_change_nothing_and_name_no_base(
    servers: MockServers, run_load: Callable[[roost.Client], roost.SegmentVersion]
) -> None:
    def lose_response() -> None:
        servers.current_version = 9

    assert run_load(servers.create_client(lose_response, UNKNOWN, PUBLISHED)).version == 8

    first, second, third = ((request.parameters, request.content) for request in servers.requests)
    assert first == second == third
    assert get_sent_values(servers, "start_version") == {"7"}
    assert get_sent_values(servers, "base") == {None}


def test_the_start_version_precedes_the_input(servers: MockServers) -> None:
    def generate_ids() -> Iterator[int]:
        servers.current_version = 9
        yield 1

    servers.create_client(PUBLISHED).publish_ids("a", generate_ids())

    assert get_sent_values(servers, "start_version") == {"7"}


def test_a_given_start_version_or_base_needs_no_read(servers: MockServers) -> None:
    client = servers.create_client(PUBLISHED, PUBLISHED)
    client.publish_ids("a", [1], roost.LoadOptions(start_version=0, allow_removals=True))
    client.publish_ids("a", [1], roost.LoadOptions(base=1))

    assert not servers.version_requests
    assert get_sent_values(servers, "start_version") == {"0", None}
    assert get_sent_values(servers, "allow_removals") == {"true", None}


def test_base_0_gets_a_start_version(servers: MockServers) -> None:
    servers.create_client(PUBLISHED).publish_ids("a", [1], roost.LoadOptions(base=0))

    assert get_sent_values(servers, "base") == {"0"}
    assert get_sent_values(servers, "start_version") == {"7"}


def test_a_generated_load_id_keeps_its_start_version_on_another_client(
    servers: MockServers,
) -> None:
    with pytest.raises(roost.OutcomeUnknownError) as raised:
        servers.create_client(UNKNOWN, REFUSED).remove_ids("a", [1])
    servers.current_version = 9
    options = roost.LoadOptions(load_id=raised.value.load_id, base=raised.value.base)
    with pytest.raises(roost.OutcomeUnknownError):
        servers.create_client(REFUSED).remove_ids("a", [1], options)

    assert get_sent_values(servers, "start_version") == {"7"}
    assert get_sent_values(servers, "base") == {None}


def respond_after_pause() -> httpx.Response:
    time.sleep(0.25)
    return create_version(9, age_ms=200)


@pytest.mark.parametrize(
    ("versions", "min_age_ms"),
    [([respond_after_pause], 250), ([respond_after_pause] * 2, 500), ([None, None], 50)],
)
def test_a_removal_starts_at_its_call_after_a_pause_or_failover(
    servers: MockServers, versions: list[Outcome], min_age_ms: int
) -> None:
    servers.versions += versions
    client = servers.create_client(PUBLISHED)
    call_time = time.monotonic()
    client.remove_ids("a", [1])

    read = servers.version_requests[-1]
    assert min_age_ms <= int(read.parameters["age_ms"]) <= (read.arrival_time - call_time) * 1000
    assert get_sent_values(servers, "start_version") == {"7"}


def test_a_version_that_may_follow_the_call_is_rejected_however_slow_the_link(
    servers: MockServers,
) -> None:
    servers.versions += [respond_after_pause] * 4
    servers.create_client(PUBLISHED).remove_ids("a", [1], roost.LoadOptions(load_id="x"))

    reads = [request.parameters for request in servers.version_requests]
    assert [read.get("max_version") for read in reads] == [None, "9", "8", "7", "5", "7"]
    assert [read.get("load_id") for read in reads] == [*[None] * 5, "x"]
    assert get_sent_values(servers, "start_version") == {"7"}


def test_the_clients_own_publish_needs_no_proof(servers: MockServers) -> None:
    client = servers.create_client(PUBLISHED, PUBLISHED)
    client.add_ids("a", [1])
    servers.versions = [create_version(8, age_ms=0)]
    client.remove_ids("a", [1])

    assert servers.version_requests[-1].parameters["min_version"] == "8"
    assert servers.requests[1].parameters["start_version"] == "8"


def test_a_repeat_starts_at_a_call_that_failed_before_its_first_attempt(
    servers: MockServers,
) -> None:
    options = roost.LoadOptions(load_id="x")
    client = servers.create_client(PUBLISHED, retry_timeout=0)
    servers.versions = [None]
    with pytest.raises(roost.RoostError):
        client.remove_ids("a", [1], options)
    time.sleep(0.25)
    client.remove_ids("a", [1], options)

    assert int(servers.version_requests[-1].parameters["age_ms"]) >= 250


@pytest.mark.parametrize("is_sent", [False, True])
def test_a_repeat_starts_at_a_cancelled_call_that_has_not_unwound(
    servers: MockServers, is_sent: bool
) -> None:
    options = roost.LoadOptions(load_id="x")
    is_repeated = threading.Event()

    def withhold_response() -> None:
        servers.current_version = 9
        is_repeated.wait()

    async def repeat_removal() -> None:
        async with roost.AsyncClient(writers=servers.urls) as client:
            task = asyncio.create_task(client.remove_ids("a", [1], options))
            while servers.current_version == 7 and not task.done():
                await asyncio.wait([task], timeout=0.01)
            await asyncio.sleep(0.25)
            task.cancel()
            await client.remove_ids("a", [1], options)

    (servers.outcomes if is_sent else servers.versions).append(withhold_response)
    servers.outcomes.append(PUBLISHED)
    try:
        asyncio.run(repeat_removal())
    finally:
        is_repeated.set()

    if is_sent:
        assert get_sent_values(servers, "start_version") == {"7"}
    else:
        assert int(servers.version_requests[-1].parameters["age_ms"]) >= 250


@pytest.mark.parametrize("uses_same_client", [False, True])
def test_a_repeat_refuses_a_consumed_iterator(servers: MockServers, uses_same_client: bool) -> None:
    ids = iter([1, 2])
    client = servers.create_client(None, PUBLISHED, retry_timeout=0)
    with pytest.raises(roost.OutcomeUnknownError) as raised:
        client.publish_ids("a", ids, roost.LoadOptions(allow_empty=True))
    client = client if uses_same_client else servers.create_client()

    with pytest.raises(ValueError, match="consumed iterator"):
        client.publish_ids("a", ids, raised.value.options)
    client.publish_ids("a", iter([2, 1]), raised.value.options)
    assert [request.content for request in servers.requests] == [b"1\n2\n", b"2\n1\n"]


@pytest.mark.parametrize("first_rows", [["x"], ["1", "x"]])
def test_a_repeat_refuses_the_rest_of_an_interrupted_iterator(
    servers: MockServers, first_rows: list[str]
) -> None:
    options = roost.LoadOptions(load_id="x")
    ids = map(int, [*first_rows, "3", "4"])
    client = servers.create_client(PUBLISHED)
    with pytest.raises(ValueError, match="invalid literal"):
        client.publish_ids("a", ids, options)

    with pytest.raises(ValueError, match="consumed iterator"):
        client.publish_ids("a", ids, options)
    client.publish_ids("a", iter([1, 2, 3, 4]), options)
    assert [request.content for request in servers.requests] == [b"1\n2\n3\n4\n"]


def test_a_corrected_iterator_may_be_shorter_if_it_has_expect_rows(servers: MockServers) -> None:
    options = roost.LoadOptions(load_id="x", expect_rows=2)
    client = servers.create_client(REFUSED, PUBLISHED)
    with pytest.raises(roost.GuardRefusedError):
        client.publish_ids("a", iter([1, 2, 2]), options)

    assert client.publish_ids("a", iter([1, 2]), options).version == 8


@pytest.mark.parametrize("code", ["store_unavailable", "overloaded"])
def test_a_refusal_that_may_hide_a_balancers_retry_is_an_unknown_outcome(
    servers: MockServers, code: str
) -> None:
    with pytest.raises(roost.OutcomeUnknownError):
        servers.create_client(create_error(503, code), retry_timeout=0).remove_ids("a", [1])


def test_ids_take_about_11_bytes_each(client: roost.Client) -> None:
    id_count = 2_000_000
    tracemalloc.start()
    try:
        client.publish_ids("large", range(10**9, 10**9 + id_count))
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()

    # The margin covers the buffer's unused capacity and the blocks in flight.
    assert peak_bytes < 15 * id_count


@pytest.mark.parametrize(
    "first",
    [
        None,
        UNKNOWN,
        httpx.Response(502),
        create_error(504, "gateway_timeout"),
        create_error(500, "internal"),
    ],
)
@pytest.mark.parametrize("second", [REFUSED, create_error(400, "invalid_argument")])
def test_a_refusal_after_an_unsettled_attempt_is_an_unknown_outcome(
    servers: MockServers, first: Outcome, second: Outcome
) -> None:
    with pytest.raises(roost.OutcomeUnknownError):
        servers.create_client(first, second).remove_ids("a", [1])


def test_a_conflict_or_the_refusal_of_every_attempt_is_a_failure(servers: MockServers) -> None:
    client = servers.create_client(None, CONFLICT, REFUSED)

    with pytest.raises(roost.ConflictError):
        client.remove_ids("a", [1], roost.LoadOptions(load_id="x"))
    with pytest.raises(roost.GuardRefusedError):
        client.remove_ids("a", [1], roost.LoadOptions(load_id="x"))


def test_a_load_without_a_start_version_is_not_sent(servers: MockServers) -> None:
    servers.versions = [None]

    with pytest.raises(roost.RoostError, match=r"^unreachable"):
        servers.create_client(PUBLISHED, retry_timeout=0).remove_ids("a", [1])
    assert not servers.requests


def test_another_client_repeats_an_unknown_outcome_from_its_options(servers: MockServers) -> None:
    with pytest.raises(roost.OutcomeUnknownError) as raised:
        servers.create_client(UNKNOWN, retry_timeout=0).publish_ids("a", [1])
    error = pickle.loads(pickle.dumps(raised.value))
    servers.current_version = 9

    with pytest.raises(roost.OutcomeUnknownError, match="guard_refused"):
        servers.create_client(REFUSED).publish_ids("a", [1], error.options)
    assert (error.base, error.start_version) == (None, 7)
    assert servers.requests[0].parameters == servers.requests[1].parameters


def test_a_cancelled_load_keeps_its_start_version_until_it_is_settled(servers: MockServers) -> None:
    options = roost.LoadOptions(load_id="x")

    async def repeat_removal() -> None:
        async with roost.AsyncClient(writers=servers.urls) as client:
            task = asyncio.create_task(client.remove_ids("a", [1], options))

            def cancel_removal() -> None:
                servers.current_version = 9
                task.get_loop().call_soon_threadsafe(task.cancel)

            servers.outcomes = [cancel_removal, REFUSED, CONFLICT, PUBLISHED]
            with pytest.raises(asyncio.CancelledError):
                await task
            for expected in (roost.OutcomeUnknownError, roost.ConflictError):
                with pytest.raises(expected):
                    await client.remove_ids("a", [1], options)
            await client.remove_ids("a", [1], options)

    asyncio.run(repeat_removal())
    assert [request.parameters["start_version"] for request in servers.requests] == list("7779")


def test_a_retry_sends_the_same_file_although_its_path_was_replaced(
    servers: MockServers, tmp_path: Path
) -> None:
    path = tmp_path / "ids"
    path.write_text("1\n")

    def replace_file() -> None:
        path.unlink()
        path.write_text("2\n")

    servers.create_client(replace_file, PUBLISHED).publish_file("a", path, format="text")

    assert [request.content for request in servers.requests] == [b"1\n", b"1\n"]


def test_a_modified_file_is_not_sent_again(servers: MockServers, tmp_path: Path) -> None:
    path = tmp_path / "ids"
    path.write_text("1\n")

    def modify_file() -> None:
        path.write_text("22\n")

    with pytest.raises(roost.OutcomeUnknownError, match="was modified"):
        servers.create_client(modify_file, PUBLISHED).publish_file("a", path, format="text")
    assert len(servers.requests) == 1


def test_a_redelivered_addition_starts_again_after_its_segment_was_missing(
    servers: MockServers,
) -> None:
    client = servers.create_client(None, create_error(404, "segment_not_found"), PUBLISHED)
    options = roost.LoadOptions(load_id="event")
    servers.current_version = 0
    with pytest.raises(roost.SegmentNotFoundError):
        client.add_ids("a", [7], options)
    servers.current_version = 1

    client.add_ids("a", [7], options)

    assert [request.parameters["start_version"] for request in servers.requests] == ["0", "0", "1"]


def test_a_missing_segment_settles_no_attempt_with_other_options(servers: MockServers) -> None:
    client = servers.create_client(UNKNOWN, create_error(404, "segment_not_found"), retry_timeout=0)
    for source in ("first", "second"):
        with pytest.raises(roost.OutcomeUnknownError):
            client.add_ids("a", [7], roost.LoadOptions(load_id="event", source=source))


NAMED = roost.LoadOptions(load_id="x")


@pytest.mark.parametrize(
    ("run_load", "expected_mode"),
    [
        (lambda client: client.remove_ids("a", [1], NAMED), "remove"),
        (lambda client: client.delete_segment("a", NAMED), "remove"),
        (lambda client: client.roll_back_segment("a", 1, NAMED), "remove"),
        (
            lambda client: client.publish_ids("a", [1], replace(NAMED, allow_removals=True)),
            "remove",
        ),
        (lambda client: client.publish_ids("a", [1], NAMED), None),
        (
            lambda client: client.remove_ids(
                "a", [1], replace(NAMED, as_of=datetime.now(timezone.utc))
            ),
            None,
        ),
    ],
)
def test_writer_learns_whether_a_default_start_could_undo_an_addition(
    servers: MockServers,
    run_load: Callable[[roost.Client], roost.SegmentVersion],
    expected_mode: str | None,
) -> None:
    run_load(servers.create_client(PUBLISHED))

    parameters = servers.version_requests[-1].parameters
    assert (parameters["load_id"], parameters.get("mode")) == ("x", expected_mode)
