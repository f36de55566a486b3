"""The README's known issues that need a balancer's resend, which these tests send themselves."""

import signal
import socket
import time

import pytest

from cluster import Cluster, check_promise, known_issue, wait_until


@pytest.mark.parametrize("sees_close", [True, pytest.param(False, marks=known_issue)])
def test_a_refused_load_is_not_published_by_a_stalled_writer(
    cluster: Cluster, sees_close: bool
) -> None:
    cluster.publish_ids("vip", range(1000))
    cluster.run_command("policy", "vip", "--max-removed-share=0.05")
    first, second = (cluster.launch_service("writer") for _ in range(2))
    wait_until(lambda: first.is_ready() and second.is_ready())
    target = "/v1/segments/vip?load_id=export&start_version=1"
    first.process.send_signal(signal.SIGSTOP)
    with socket.create_connection(("127.0.0.1", first.port), timeout=180) as connection:
        connection.sendall(f"PUT {target} HTTP/1.1\r\nContent-Length: 2\r\n\r\n7\n".encode())
        if sees_close:  # Otherwise a partition hides it.
            connection.shutdown(socket.SHUT_WR)
        time.sleep(4)
        assert second.http.put(target, content="7\n").json()["code"] == "guard_refused"
        cluster.run_command("policy", "vip", "--max-removed-share=1")
        first.process.send_signal(signal.SIGCONT)
        response = connection.makefile("rb").read()
        assert b"was dropped" in response or b"200 OK" in response

    version = second.http.get("/v1/segments/vip/version").json()["version"]
    check_promise(version == 1, f"the segment is at version {version}")
