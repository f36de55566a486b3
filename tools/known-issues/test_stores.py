"""The known issues of store ids."""

import shutil
from pathlib import Path

import httpx

from cluster import Cluster, Service, check_promise, known_issue, wait_until

CHECK_PATH = "/v1/contains?q=opted-out&id=7"
STORE_ID_HEADERS = ("Roost-Store-Id", "Roost-Store-Fingerprint")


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
