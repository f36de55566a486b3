"""The README's known issues of store ids, store retries and sharded test stores."""

import os
import shutil
import subprocess
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread

import httpx
import pytest

from cluster import (
    Cluster,
    Service,
    check_promise,
    find_free_port,
    known_issue,
    wait_until,
)

CHECK_PATH = "/v1/contains?q=opted-out&id=7"
STORE_ID_HEADERS = ("Roost-Store-Id", "Roost-Store-Fingerprint")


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
    headers = first_reader.http.get(CHECK_PATH).raise_for_status().headers
    (name,) = (name for name in STORE_ID_HEADERS if name in headers)
    return second_reader.http.get(CHECK_PATH, headers={name: headers[name]})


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
