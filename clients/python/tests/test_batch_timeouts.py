"""The timeouts of a batch's attempts."""

import httpx
import pytest

import roost
from roost._exchange import Attempt
from roost._ids import pack_ids

TIMEOUT = httpx.ReadTimeout("")
ALIVE = httpx.Response(200)


@pytest.mark.parametrize(
    ("id_count", "outcomes", "expected_requests"),
    [
        (10_000, [TIMEOUT, ALIVE, TIMEOUT], ["healthz 5", "contains 60", "contains 5"]),
        (10_000, [TIMEOUT, TIMEOUT, ALIVE], ["healthz 5", "healthz 5", "contains 60"]),
        (10_000, [httpx.ConnectError("")], ["contains 5"]),
        (100, [TIMEOUT], ["contains 5"]),
    ],
)
def test_a_large_batch_that_timed_out_gets_longer_on_a_responsive_reader(
    id_count: int, outcomes: list[httpx.Response | Exception], expected_requests: list[str]
) -> None:
    requests = []
    with roost.Client("http://127.0.0.1:1") as client:
        steps = client._begin_check("a", pack_ids(range(id_count))).run_http_attempts()
        next(steps)
        for outcome in outcomes:
            step = steps.send(outcome)
            while not isinstance(step, Attempt):
                step = next(steps)
            endpoint = step.arguments["url"].rsplit("/", 1)[1]
            requests.append(f"{endpoint} {step.arguments['timeout'].read:.0f}")

    assert isinstance(step, Attempt)
    assert requests == expected_requests
    assert step.arguments["headers"].get("Roost-Timeout-Ms") == (
        "5000" if id_count == 100 else None
    )
