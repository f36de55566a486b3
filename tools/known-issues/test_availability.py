"""The known issues that overload the store."""

import time

import pytest

from cluster import BrokenPromiseError, Cluster, Service, check_promise


def sum_store_bytes(readers: list[Service]) -> float:
    return sum(reader.get_metric("roost_store_bytes_total") for reader in readers)


@pytest.mark.xfail(
    raises=BrokenPromiseError,
    strict=False,
    reason="whether fills time out during the first loads depends on the machine's speed",
)
def test_a_segment_that_becomes_hot_while_it_loads_is_read_once(cluster: Cluster) -> None:
    ids = cluster.publish_bitmaps("hot", 9216)
    readers = cluster.start_readers(4)
    # A store read outlasts the 600 ms timeout of a fill that waits for it, on any machine.
    latency = {"min_latency_millis": 1000, "max_latency_millis": 1000}
    cluster.store.http.patch("/_roost/settings", json=latency).raise_for_status()
    for _ in range(5):
        for reader in readers:
            reader.send_checks("hot", list(ids[:: 1 << 18]))
    time.sleep(10)

    factor = sum_store_bytes(readers) / (len(ids) / 8)
    check_promise(factor < 1.01, f"the segment was read {factor:.2f} times")
