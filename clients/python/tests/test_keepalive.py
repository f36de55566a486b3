"""A writer may end a connection during a partition, which loses its reset."""

import socket
import sys
from typing import Any

import pytest
from mock_servers import PUBLISHED, MockServers

import roost


@pytest.mark.skipif(sys.platform != "linux", reason="TCP_KEEPIDLE is Linux's name")
def test_a_load_enables_keepalive_probes(
    servers: MockServers, monkeypatch: pytest.MonkeyPatch
) -> None:
    calls: list[tuple[Any, ...]] = []
    set_option = socket.socket.setsockopt

    def record_option(connection: socket.socket, *arguments: Any) -> None:
        set_option(connection, *arguments)
        calls.append(arguments)

    client = servers.create_client(PUBLISHED)
    monkeypatch.setattr(socket.socket, "setsockopt", record_option)

    client.delete_segment("a", roost.LoadOptions(start_version=7))

    assert (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1) in calls
    assert (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 3) in calls
