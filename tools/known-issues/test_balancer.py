"""The README's known issues that need a balancer's resend, which these tests send themselves."""

import signal
import time

import httpx
import pytest

from cluster import Cluster, check_promise, known_issue, wait_until


@known_issue
def test_a_refused_load_is_not_published_by_a_stalled_writer(cluster: Cluster) -> None:
    cluster.publish_ids("vip", range(1000))
    cluster.run_command("policy", "vip", "--max-removed-share=0.05")
    first, second = (cluster.launch_service("writer") for _ in range(2))
    wait_until(lambda: first.is_ready() and second.is_ready())
    target = "/v1/segments/vip?load_id=export&start_version=1"
    first.process.send_signal(signal.SIGSTOP)
    with pytest.raises(httpx.TimeoutException):
        first.http.put(target, content="7\n", timeout=1)
    assert second.http.put(target, content="7\n").json()["code"] == "guard_refused"
    cluster.run_command("policy", "vip", "--max-removed-share=1")
    first.process.send_signal(signal.SIGCONT)

    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        version = second.http.get("/v1/segments/vip/version").json()["version"]
        check_promise(version == 1, f"the segment is at version {version}")
        time.sleep(0.5)
