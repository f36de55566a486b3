"""The timeouts of a batch's attempts."""

import httpx
import pytest

import roost
from roost._exchange import Attempt
from roost._queries import contains_each


@pytest.mark.parametrize(
    ("id_count", "failure", "expected_seconds"),
    [
        (10_000, httpx.ReadTimeout(""), 60),
        (10_000, httpx.ConnectError(""), 5),
        (100, httpx.ReadTimeout(""), 5),
    ],
)
def test_only_a_large_batch_that_timed_out_gets_a_longer_attempt(
    id_count: int, failure: Exception, expected_seconds: int
) -> None:
    with roost.Client("http://127.0.0.1:1") as client:
        steps = client._begin_exchange(contains_each("a", range(id_count))).run_attempts()
        first = next(steps)
        steps.send(failure)
        retry = next(steps)

    assert isinstance(first, Attempt)
    assert isinstance(retry, Attempt)
    assert first.arguments["timeout"].read == 5
    assert retry.arguments["timeout"].read == expected_seconds
