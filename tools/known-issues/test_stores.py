"""The README's known issues of store ids, store retries and sharded test stores."""

import os
import re
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread

import httpx
import pytest

from cluster import (
    LAUNCHER,
    Cluster,
    Service,
    check_promise,
    find_free_port,
    known_issue,
    wait_until,
)

CHECK_PATH = "/v1/contains?q=opted-out&id=7"
STORE_ID_HEADER = "Roost-Store-Id"


@pytest.fixture
def read_only_endpoint(cluster: Cluster) -> Iterator[str]:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.write_response(cluster.store.http.get(self.path, headers=dict(self.headers)))

        def do_PUT(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            body = "<Error><Code>AccessDenied</Code></Error>"
            self.write_response(httpx.Response(403, text=body))

        def write_response(self, response: httpx.Response) -> None:
            self.send_response_only(response.status_code)
            for name, value in response.headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(response.content)

    with ThreadingHTTPServer(("127.0.0.1", find_free_port()), Handler) as server:
        Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def send_bound_check(first_reader: Service, second_reader: Service) -> httpx.Response:
    """Checks id 7 at second_reader, with the store id of first_reader."""
    store_id = first_reader.http.get(CHECK_PATH).raise_for_status().headers[STORE_ID_HEADER]
    return second_reader.http.get(CHECK_PATH, headers={STORE_ID_HEADER: store_id})


@known_issue
def test_a_disk_snapshot_has_its_own_store_id(cluster: Cluster, tmp_path: Path) -> None:
    cluster.publish_ids("opted-out", [1])
    (reader,) = cluster.start_readers(1)
    reader.process.terminate()
    reader.process.wait(180)
    shutil.copytree(tmp_path / "store", tmp_path / "snapshot")
    cluster.publish_ids("opted-out", [7], "--add")
    (reader,) = cluster.start_readers(1)
    snapshot = cluster.launch_service("store", f"--data-directory={tmp_path}/snapshot")
    wait_until(snapshot.is_ready)
    cluster.environment["ROOST_ENDPOINT"] = f"http://127.0.0.1:{snapshot.port}"

    body = send_bound_check(reader, cluster.start_readers(1)[0]).json()
    check_promise(body.get("member") is not False, f"the snapshot's reader returned {body}")


@known_issue
@pytest.mark.skipif("B050DF6_LAUNCHER" not in os.environ, reason="needs a build of b050df6")
def test_a_denied_reader_of_b050df6_accepts_the_client_of_a_new_one(
    cluster: Cluster, read_only_endpoint: str
) -> None:
    cluster.publish_ids("opted-out", [7])
    cluster.environment["ROOST_ENDPOINT"] = read_only_endpoint
    port = find_free_port()
    command = [os.environ["B050DF6_LAUNCHER"], "reader", f"--listen=127.0.0.1:{port}"]
    command += ["--memory-limit=512MiB", "--warm-up=0"]
    cluster.processes.append(subprocess.Popen(command, env=cluster.environment))
    http = httpx.Client(base_url=f"http://127.0.0.1:{port}", timeout=180, trust_env=False)
    old_reader = Service(port, cluster.processes[-1], http)
    new_reader = cluster.launch_reader()
    wait_until(lambda: old_reader.is_ready() and new_reader.is_ready())

    response = send_bound_check(new_reader, old_reader)
    check_promise(response.is_success, f"the reader of b050df6 returned {response.text}")


@known_issue
def test_unreadable_objects_share_one_retry_timeout(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "inputs").mkdir()
    for index in range(200):
        (tmp_path / "inputs" / f"segment-{index}.txt").write_text("1\n")
    cluster.run_command("publish-all", str(tmp_path / "inputs"))
    for digit in range(16):
        rule = {"fault": "INTERNAL_ERROR", "key_prefix": f"data/{digit:x}"}
        cluster.store.http.post("/_roost/faults", json=rule).raise_for_status()
    process = subprocess.Popen([LAUNCHER, "verify"], env=cluster.environment)
    cluster.processes.append(process)
    with suppress(subprocess.TimeoutExpired):
        process.wait(50)

    check_promise(process.poll() is not None, f"after 50 s, the exit code is {process.poll()}")


@known_issue
def test_stripes_are_collected_after_a_collector_is_killed(
    cluster: Cluster, tmp_path: Path
) -> None:
    shards = [cluster.store, cluster.launch_service("store", f"--data-directory={tmp_path}/shard")]
    wait_until(shards[1].is_ready)
    endpoints = (f"http://127.0.0.1:{shard.port}" for shard in shards)
    cluster.environment["ROOST_ENDPOINT"] = ",".join(endpoints)
    cluster.publish_bitmaps("vip", 1024)
    cluster.publish_ids("vip", [1])

    def list_replaced_keys() -> list[tuple[Service, str]]:
        pattern = re.compile("<Key>(data/[^<]*/vip/1-[^<]*)</Key>")
        listings = ((shard, shard.http.get("/roost?list-type=2").text) for shard in shards)
        return [(shard, key) for shard, text in listings for key in pattern.findall(text)]

    # The collector's first request, which deletes the primary object.
    ((primary, primary_key),) = (item for item in list_replaced_keys() if "=" not in item[1])
    primary.http.delete(f"/roost/{primary_key}").raise_for_status()
    cluster.run_command("gc", "--grace-period=1s")

    leaked_keys = [key for _, key in list_replaced_keys()]
    check_promise(not leaked_keys, f"the next collection left {leaked_keys}")
