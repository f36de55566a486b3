"""Retries and invalid responses, from a scripted transport."""

import pickle
import time
from typing import Any

import httpx
import pytest

import roost

PUBLISHED = httpx.Response(200, json={"segment": "a", "version": 8, "cardinality": 1})
UNKNOWN = httpx.Response(503, json={"code": "outcome_unknown", "message": "", "base": 7})


def create_client(
    *outcomes: httpx.Response | Exception, retry_timeout: float = 3600
) -> tuple[roost.Client, list[httpx.Request]]:
    requests: list[httpx.Request] = []

    def handle_request(request: httpx.Request) -> httpx.Response:
        outcome = outcomes[len(requests)]
        requests.append(request)
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    urls = ["http://one.invalid", "http://two.invalid"]
    client = roost.Client(urls, urls, retry_timeout=retry_timeout)
    client._http = httpx.Client(transport=httpx.MockTransport(handle_request))
    return client, requests


@pytest.mark.parametrize(
    "outcome",
    [
        httpx.Response(200, text="<html>"),
        httpx.Response(200, json={"versions": {}}),
        httpx.Response(200, json={"members": [], "versions": {}}),
        httpx.Response(200, json={"members": [None], "versions": {}}),
        httpx.Response(200, json={"members": [0], "versions": {}}),
        httpx.Response(404, json={"members": [False], "versions": {}}),
        httpx.Response(502),
        httpx.Response(500, json={"code": "corrupt_data", "message": ""}),
        httpx.ReadTimeout("timeout"),
    ],
)
def test_a_failure_is_never_an_answer(outcome: httpx.Response | Exception) -> None:
    with pytest.raises(roost.RoostError):
        create_client(outcome, retry_timeout=0)[0].contains("a", 1)


def test_retries_after_the_hint_on_another_reader_with_the_last_seen_version(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    delays: list[float] = []
    monkeypatch.setattr(time, "sleep", delays.append)
    client, requests = create_client(
        PUBLISHED,
        httpx.Response(429, json={"code": "overloaded", "message": "", "retry_after_ms": 2000}),
        httpx.Response(200, json={"count": 1, "versions": {"a": 8}}),
    )
    client.add_ids("a", [1])

    assert client.count("a OR a-b OR (a@>=9)").value == 1
    assert len(delays) == 1 and 2 <= delays[0] <= 3
    assert requests[1].url.host != requests[2].url.host
    assert requests[2].url.params["q"] == "a@>=8 OR a-b OR (a@>=9)"


def test_an_unknown_outcome_keeps_its_load_id_and_only_an_addition_omits_the_base() -> None:
    client, requests = create_client(UNKNOWN, PUBLISHED, UNKNOWN, PUBLISHED)
    client.add_ids("a", iter([1]))
    client.remove_ids("a", [1])

    assert [request.url.params.get("base") for request in requests] == [None, None, None, "7"]
    assert len({request.url.params["load_id"] for request in requests}) == 2
    assert {request.content for request in requests} == {b"1\n"}


def test_a_refusal_after_a_lost_response_is_an_unknown_outcome() -> None:
    refusal = httpx.Response(401, json={"code": "unauthenticated", "message": ""})
    client, _ = create_client(httpx.ReadError("reset"), refusal)

    with pytest.raises(roost.OutcomeUnknownError) as raised:
        client.add_ids("a", [1], roost.LoadOptions(load_id="x"))
    assert pickle.loads(pickle.dumps(raised.value)).load_id == "x"


@pytest.mark.parametrize(
    ("segment", "ids"),
    [("a", [-1]), ("a", [2**32]), ("a", [1.5]), ("a", [True]), ("a", b"1"), ("a/../b", [1])],
)
def test_invalid_arguments_are_not_sent(segment: str, ids: Any) -> None:
    with pytest.raises((TypeError, ValueError)):
        create_client()[0].add_ids(segment, ids)
