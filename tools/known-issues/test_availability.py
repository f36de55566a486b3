"""The known issues that fail checks or overload the store."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, Service, check_promise, known_issue


def sum_store_bytes(readers: list[Service]) -> float:
    return sum(reader.get_metric("roost_store_bytes_total") for reader in readers)


@known_issue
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


@known_issue
def test_a_reader_without_a_head_serves_all_segments(cluster: Cluster, tmp_path: Path) -> None:
    segments = [f"segment-{index}" for index in range(1000)]
    (tmp_path / "inputs").mkdir()
    for segment in segments:
        (tmp_path / "inputs" / f"{segment}.txt").write_text("1\n")
    cluster.run_command("publish-all", str(tmp_path / "inputs"))
    (reader,) = cluster.start_readers(1)
    cluster.store.http.delete("/roost/catalog/head").raise_for_status()
    time.sleep(3)
    with ThreadPoolExecutor(500) as executor:
        error_count = sum(executor.map(lambda segment: reader.send_checks(segment, [1]), segments))

    check_promise(error_count == 0, f"{error_count} of 1000 checks failed")
