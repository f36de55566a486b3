"""The order of requests that waited in the sockets of a paused writer process."""

import json
import signal
import sys
import time
from contextlib import closing
from http.client import HTTPConnection

import pytest
from conftest import Cluster

import roost


@pytest.mark.skipif(sys.platform != "linux", reason="The receive times need epoll")
def test_a_resumed_writer_keeps_the_arrival_order(cluster: Cluster, client: roost.Client) -> None:
    client.publish_ids("ordered", [1, 2])
    url = cluster.settings["writers"]
    address = url.removeprefix("http://")
    headers = {"Authorization": "Bearer publish"}
    for index in range(20):
        with closing(HTTPConnection(address)) as first, closing(HTTPConnection(address)) as second:
            cluster.processes[url].send_signal(signal.SIGSTOP)
            try:
                if index % 2:
                    second.connect()  # The writer accepts this connection first.
                for connection, mode in ((first, "remove"), (second, "add")):
                    connection.request("PUT", f"/v1/segments/ordered?mode={mode}", b"1\n", headers)
                    time.sleep(0.03)
            finally:
                cluster.processes[url].send_signal(signal.SIGCONT)
            removal, addition = json.load(first.getresponse()), json.load(second.getresponse())

        assert removal.get("version") == addition["version"] - 1
