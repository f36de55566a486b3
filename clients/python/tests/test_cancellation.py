"""Writes whose caller gives up, and policy changes."""

import asyncio
import signal
import threading

import httpx
import pytest
from mock_servers import PUBLISHED, MockServers, Outcome, create_error

import roost

CANCELLED = httpx.Response(200, json={"segment": "a", "cancelled": True})
CONFLICT = create_error(409, "conflict")


def create_policy(share: float, revision: int) -> httpx.Response:
    body = {"max_removed_share": share, "retention_seconds": 0, "revision": revision}
    return httpx.Response(200, json=body)


@pytest.mark.parametrize(
    ("outcome", "expected_code"),
    [(None, "unreachable"), (create_error(503, "outcome_unknown"), "store_unavailable")],
)
def test_a_load_that_runs_out_of_retries_is_cancelled(
    servers: MockServers, outcome: Outcome, expected_code: str
) -> None:
    servers.cancellations.append(CANCELLED)

    with pytest.raises(roost.RoostError, match=f"^{expected_code}"):
        servers.create_client(outcome, retry_timeout=0).remove_ids("a", [1])
    assert servers.cancelled_load_ids == [servers.requests[0].parameters["load_id"]]


def test_a_load_that_has_won_before_its_cancellation_succeeds(servers: MockServers) -> None:
    servers.cancellations.append(httpx.Response(200, json=PUBLISHED.json() | {"cancelled": False}))
    client = servers.create_client(None, retry_timeout=0)

    assert client.remove_ids("a", [1]).version == 8
    assert client.last_seen.get_versions("a") == {"a": 8}


def test_an_addition_or_a_chosen_load_id_stays_repeatable(servers: MockServers) -> None:
    client = servers.create_client(None, None, retry_timeout=0)

    with pytest.raises(roost.OutcomeUnknownError):
        client.add_ids("a", [1])
    with pytest.raises(roost.OutcomeUnknownError):
        client.remove_ids("a", [1], roost.LoadOptions(load_id="x"))
    assert not servers.cancelled_load_ids


def test_an_interrupted_blocking_call_cancels_its_load() -> None:
    servers = MockServers(uses_asyncio=False)
    is_finished = threading.Event()

    def interrupt_caller() -> None:
        signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGUSR1)
        is_finished.wait()

    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        servers.cancellations.append(CANCELLED)
        with pytest.raises(KeyboardInterrupt):
            servers.create_client(interrupt_caller).delete_segment("a")
        assert len(servers.cancelled_load_ids) == 1
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
        is_finished.set()
        servers.close()


@pytest.mark.parametrize("is_policy_change", [False, True])
def test_a_cancelled_task_ends_its_write_through_the_next_writer(is_policy_change: bool) -> None:
    servers = MockServers(uses_asyncio=True)
    is_finished = threading.Event()

    async def cancel_write() -> None:
        async with roost.AsyncClient(writers=servers.urls) as client:
            task = asyncio.ensure_future(
                client.update_policy("a", max_removed_share=1, revision=4)
                if is_policy_change
                else client.delete_segment("a")
            )

            def cancel_task() -> None:
                task.get_loop().call_soon_threadsafe(task.cancel)
                is_finished.wait()

            servers.outcomes += [cancel_task, create_policy(0.0, 5)]
            servers.cancellations.append(CANCELLED)
            with pytest.raises(asyncio.CancelledError):
                await task

    try:
        asyncio.run(cancel_write())
    finally:
        is_finished.set()
        servers.close()
    if is_policy_change:
        change, fence = servers.requests
        assert fence.parameters == {"revision": "4"}
        assert fence.server_port != change.server_port
    else:
        assert servers.cancelled_load_ids == [servers.requests[0].parameters["load_id"]]


@pytest.mark.parametrize("load_id", ["..", "a/b?c#d e+f%2F", "été"])
def test_cancel_load_settles_any_load_id(client: roost.Client, load_id: str) -> None:
    options = roost.LoadOptions(load_id=load_id)
    assert client.cancel_load("cancelled", load_id) is None
    with pytest.raises(roost.ConflictError, match="cancelled"):
        client.publish_ids("cancelled", [1], options)

    assert client.publish_ids("won", [1], options) == client.cancel_load("won", load_id)


def test_a_retried_policy_change_keeps_its_revision_and_recognizes_its_result(
    servers: MockServers,
) -> None:
    client = servers.create_client(create_policy(1.0, 4), None, CONFLICT, create_policy(0.5, 5))

    assert client.update_policy("a", max_removed_share=0.5).revision == 5
    assert [request.parameters.get("revision") for request in servers.requests[1:3]] == ["4", "4"]


@pytest.mark.parametrize("current", [create_policy(0.0, 5), create_policy(0.5, 6)])
def test_a_policy_change_conflicts_with_another(servers: MockServers, current: Outcome) -> None:
    with pytest.raises(roost.ConflictError):
        servers.create_client(CONFLICT, current).update_policy(
            "a", max_removed_share=0.5, revision=4
        )


@pytest.mark.parametrize(
    ("fence", "expected_code"),
    [(create_policy(1.0, 5), "unreachable"), (None, "outcome_unknown")],
)
def test_a_policy_change_fails_only_after_its_revision_is_replaced(
    servers: MockServers, fence: Outcome, expected_code: str
) -> None:
    client = servers.create_client(None, fence, retry_timeout=0)

    with pytest.raises(roost.RoostError, match=f"^{expected_code}"):
        client.update_policy("a", max_removed_share=0.5, revision=4)
