"""The start version and the outcome of loads, against scripted servers."""

import asyncio
import pickle
import time
from collections.abc import Callable, Iterator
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
    return create_version(9)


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


def test_clock_skew_moves_no_start_before_the_clients_own_publish(servers: MockServers) -> None:
    client = servers.create_client(PUBLISHED, PUBLISHED)
    client.add_ids("a", [1])
    servers.versions = [None, create_version(3)]
    client.remove_ids("a", [1])

    assert servers.requests[1].parameters["start_version"] == "8"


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
    client = servers.create_client(None, CONFLICT, create_error(429, "overloaded"), REFUSED)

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
