"""The README's known issues in which a partition hides a caller's close. They need Linux."""

import signal
import socket
import time

import pytest

from cluster import Cluster, check_promise, known_issue, wait_until

IP_MINTTL = 21


@known_issue
@pytest.mark.parametrize(("is_mid_upload", "partition_seconds"), [(False, 1), (True, 6)])
def test_a_removal_does_not_commit_after_its_partitioned_caller_gave_up(
    cluster: Cluster, is_mid_upload: bool, partition_seconds: int
) -> None:
    cluster.publish_ids("vip", [1, 7])
    writer = cluster.launch_service("writer")
    wait_until(writer.is_ready)
    request = b"PUT /v1/segments/vip?mode=remove&load_id=x HTTP/1.1\r\nContent-Length: 2\r\n\r\n7\n"
    read_length = len(request) - 1 if is_mid_upload else 0
    # The connection stays open, because the partition would drop the caller's close.
    with socket.create_connection(("127.0.0.1", writer.port)) as connection:
        connection.sendall(request[:read_length])
        wait_until(writer.is_ready)
        writer.process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        connection.sendall(request[read_length:])
        time.sleep(0.3)
        connection.setsockopt(socket.IPPROTO_IP, IP_MINTTL, 255)  # Drops all incoming packets.
        time.sleep(partition_seconds)
        writer.process.send_signal(signal.SIGCONT)

        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            version = writer.http.get("/v1/segments/vip/version").json()["version"]
            check_promise(version == 1, f"the segment is at version {version}")
            time.sleep(0.5)
