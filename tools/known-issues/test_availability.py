"""The README's known issues that fail checks or overload the store."""

import os
import re
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import httpx

from cluster import REPOSITORY, Cluster, Service, check_promise, known_issue, wait_until


def sum_store_bytes(readers: list[Service]) -> float:
    return sum(reader.get_metric("roost_store_bytes_total") for reader in readers)


def send_batches(readers: list[Service], *arguments: object) -> dict[str, int]:
    """Runs BatchLoad.java, and returns its counts."""
    command = [
        f"{os.environ['JAVA_HOME']}/bin/java",
        "--enable-native-access=ALL-UNNAMED",
        "-cp",
        f"{REPOSITORY}/roost-tools/target/lib/*",
        str(Path(__file__).with_name("BatchLoad.java")),
        ",".join(f"127.0.0.1:{reader.port}" for reader in readers),
        *map(str, arguments),
    ]
    lines = subprocess.check_output(command, text=True).splitlines()
    return {name: int(count) for name, count in map(str.split, lines)}


@known_issue
def test_retries_do_not_multiply_an_overload(cluster: Cluster) -> None:
    ids = cluster.publish_bitmaps("cold", 65_536)
    counts = send_batches(cluster.start_readers(1), "cold", len(ids), 1, 80_000, 16_000)

    check_promise(counts["attempts"] < 2 * 80_000, f"80000 checks had {counts}")


@known_issue
def test_an_admitted_cold_batch_does_not_time_out(cluster: Cluster) -> None:
    for segment in "abc":
        ids = cluster.publish_bitmaps(segment, 65_536)
    counts = send_batches(cluster.start_readers(3), "a AND b AND c", len(ids), 10_000, 12, 1000)

    check_promise("reader_unavailable" not in counts, f"12 batches had {counts}")


@known_issue
def test_a_large_cached_segment_is_not_read_again_when_it_becomes_hot(cluster: Cluster) -> None:
    ids = cluster.publish_bitmaps("hot", 9216)
    readers = cluster.start_readers(4)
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


@known_issue
def test_an_idle_fleet_does_not_keep_rewriting_one_key(cluster: Cluster) -> None:
    cluster.start_readers(1)
    etags = set()
    for _ in range(20):
        etags.add(cluster.store.http.get("/roost/members/planner").headers["ETag"])
        time.sleep(0.5)

    check_promise(len(etags) <= 2, f"the planner's lease had {len(etags)} versions in 10 s")


@known_issue
def test_a_small_scan_is_answered_or_refused_beside_long_ones(cluster: Cluster) -> None:
    cluster.publish_ids("vip", range(0, 2**32, 701))
    writer = cluster.launch_service("writer")
    wait_until(writer.is_ready)
    names = [f"large-{index}" for index in range(48)]
    with ThreadPoolExecutor(4) as executor:
        paths = [f"/v1/segments/{name}/freeze" for name in ("eu", *names)]
        for response in executor.map(lambda path: writer.http.post(path, json={"q": "vip"}), paths):
            response.raise_for_status()
    (reader,) = cluster.start_readers(1)
    listing = cluster.store.http.get("/roost?list-type=2&prefix=data/").text
    for key in re.findall("<Key>([^<]*/large-[^<]*)</Key>", listing):
        rule = {"fault": "SLOW_RESPONSE", "key_prefix": key, "delay_millis": 1500}
        cluster.store.http.post("/_roost/faults", json=rule).raise_for_status()
    statuses = []
    with ExitStack() as stack, suppress(httpx.TimeoutException):
        for index in range(7):
            request = f"GET /v1/split?q={'+AND+'.join(names)}&parts=4&from={index} HTTP/1.1\r\n\r\n"
            stack.enter_context(socket.create_connection(("127.0.0.1", reader.port))).sendall(
                request.encode()
            )
        time.sleep(4)
        for _ in range(10):
            statuses.append(
                reader.http.get("/v1/split?q=vip+AND+eu&parts=4", timeout=15).status_code
            )

    check_promise(len(statuses) == 10, f"ten splits with a timeout of 15 s got {statuses}")
