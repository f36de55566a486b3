"""Delayed, resent, cancelled and refused writes, behind nginx and beside a paused writer."""

import uuid
from collections.abc import Callable, Iterator
from contextlib import closing
from dataclasses import dataclass
from typing import Any

import httpx
import pytest

from balancer import Balancer
from cluster import Cluster, Service

# Each drops id 7 from version 2.
DROPPING_LOADS = [
    ("PUT", "?mode=remove&", "7\n"),
    ("PUT", "?allow_removals=true&", "1\n"),
    ("POST", "/freeze?allow_removals=true&", '{"q": "NAME@1"}'),
    ("POST", "/rollback?version=1&", ""),
    ("DELETE", "?", ""),
]


@dataclass(frozen=True)
class Segment:
    """Its own requests go to the second writer."""

    name: str
    balancer: Balancer
    reader: Service

    def send_request(self, method: str, suffix: str, body: str = "") -> Any:
        response = self.balancer.second.http.request(method, self.get_path(suffix), content=body)
        assert response.is_success, response.text
        return response.json()

    def get_path(self, suffix: str) -> str:
        return f"/v1/segments/{self.name}{suffix}"

    def get_version(self) -> int:
        return int(self.send_request("GET", "/version")["version"])

    def publish_body(self, parameters: str, body: str) -> None:
        self.send_request("PUT", f"?{parameters}&start_version={self.get_version()}", body)

    def contains_id(self, id: int) -> bool:
        parameters: dict[str, Any] = {"q": f"{self.name}@>={self.get_version()}", "id": id}
        return self.reader.http.get("/v1/contains", params=parameters).json().get("member") is True


@pytest.fixture(scope="module")
def services(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Balancer, Service]]:
    directory = tmp_path_factory.mktemp("balancer")
    with closing(Cluster(directory, "--latency=0")) as cluster:
        yield Balancer(cluster, directory), cluster.start_readers(1)[0]


@pytest.fixture
def segment(services: tuple[Balancer, Service]) -> Segment:
    created = Segment(f"s{uuid.uuid4().hex}", *services)
    created.publish_body("", "1\n")
    created.publish_body("", "1\n7\n")
    return created


def get_code(response: httpx.Response) -> str:
    return str(response.json().get("code"))


@pytest.mark.parametrize("parameters", ["", "load_id=x", "start_version=2"])
@pytest.mark.parametrize(("method", "suffix", "body"), DROPPING_LOADS)
def test_a_load_that_waits_in_a_proxy_undoes_no_later_addition(
    segment: Segment, method: str, suffix: str, body: str, parameters: str
) -> None:
    target, body = segment.get_path(suffix + parameters), body.replace("NAME", segment.name)
    with segment.balancer.stall_request(method, target, body) as copy:
        segment.publish_body("mode=add", "7\n")
        statuses = {copy.trigger_resend().status_code, copy.resume_writer()}

    assert segment.contains_id(7)
    expected_status = 200 if "rollback" in suffix else 409  # A rollback keeps the addition.
    assert statuses == {expected_status if "start_version" in parameters else 428}


@pytest.mark.parametrize("is_original_late", [False, True])
@pytest.mark.parametrize(
    ("method", "suffix", "body"), [*DROPPING_LOADS, ("PUT", "?mode=add&", "8\n")]
)
def test_a_resent_request_is_applied_once(
    segment: Segment, method: str, suffix: str, body: str, is_original_late: bool
) -> None:
    target, body = segment.get_path(suffix + "start_version=2"), body.replace("NAME", segment.name)
    with segment.balancer.stall_request(method, target, body) as copy:
        steps: list[Callable[[], int]] = [
            copy.resume_writer,
            lambda: copy.trigger_resend().status_code,
        ]
        assert steps[is_original_late]() == 200
        segment.publish_body("allow_removals=true", "1\n7\n")
        assert steps[not is_original_late]() == 200

    assert segment.get_version() == 4


@pytest.mark.parametrize(("method", "suffix", "body"), DROPPING_LOADS)
def test_a_load_does_not_commit_after_its_cancellation(
    segment: Segment, method: str, suffix: str, body: str
) -> None:
    target = segment.get_path(suffix + "start_version=2&load_id=x")
    with segment.balancer.stall_request(method, target, body.replace("NAME", segment.name)) as copy:
        assert segment.send_request("DELETE", "/loads/x")["cancelled"] is True

        assert (copy.resume_writer(), copy.trigger_resend().status_code) == (409, 409)
    assert segment.get_version() == 2


def test_a_policy_change_does_not_overwrite_a_later_one(segment: Segment) -> None:
    segment.send_request("PATCH", "/policy?revision=0&max_removed_share=0")
    target = segment.get_path("/policy?revision=1&max_removed_share=1")
    with segment.balancer.stall_request("PATCH", target, "") as copy:
        segment.send_request("PATCH", "/policy?revision=1&max_removed_share=0")

        assert (copy.resume_writer(), copy.trigger_resend().status_code) == (409, 409)
    assert segment.send_request("GET", "/policy")["max_removed_share"] == 0


@pytest.mark.parametrize("parameters", ["start_version=2", "start_version=2&load_id=x", "base=2"])
@pytest.mark.parametrize(("method", "suffix", "body"), DROPPING_LOADS)
def test_a_refused_load_is_not_published_after_the_policy_is_relaxed(
    segment: Segment, method: str, suffix: str, body: str, parameters: str
) -> None:
    segment.send_request("PATCH", "/policy?revision=0&max_removed_share=0")
    target, body = segment.get_path(suffix + parameters), body.replace("NAME", segment.name)
    with segment.balancer.stall_request(method, target, body) as copy:
        assert get_code(copy.trigger_resend()) == "guard_refused"
        segment.send_request("PATCH", "/policy?revision=1&max_removed_share=1")

        assert copy.resume_writer() == 422
    assert segment.get_version() == 2


@pytest.mark.parametrize(
    ("method", "suffix", "body", "expected_code"),
    [
        ("POST", ".new/freeze", '{"q": "NAME@3"}', "version_not_found"),
        ("POST", ".new/freeze?expect_rows=3", '{"q": "NAME"}', "guard_refused"),
        ("POST", ".new/freeze", '{"q": "NAME.other"}', "segment_not_found"),
        ("POST", "/rollback?version=3&start_version=2", "", "version_not_found"),
        ("PUT", "?mode=remove&start_version=3", "7\n", "invalid_argument"),
        ("PUT", "?start_version=3", "1\n7\n8\n", "invalid_argument"),
        ("PUT", "?base=3", "1\n", "invalid_argument"),
        ("PUT", ".other?mode=add&start_version=0", "9\n", "segment_not_found"),
    ],
)
def test_a_refused_load_is_not_published_after_its_missing_version_appears(
    segment: Segment, method: str, suffix: str, body: str, expected_code: str
) -> None:
    target, body = segment.get_path(suffix), body.replace("NAME", segment.name)
    with segment.balancer.stall_request(method, target, body) as copy:
        assert get_code(copy.trigger_resend()) == expected_code
        segment.publish_body("mode=add", "8\n")
        segment.send_request("PUT", ".other", "1\n")

        assert copy.resume_writer() in range(400, 500)
    assert segment.get_version() == 3
