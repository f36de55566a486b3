"""The known issues that lose data or give a wrong answer."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster import Cluster, Service, check_promise, known_issue, wait_until


def check_opted_out(reader: Service, expression: str, error_code: str | None = None) -> None:
    body = reader.http.get("/v1/contains", params={"q": expression, "id": 7}).json()
    check_promise(body.get("member") is not False, f"the check of id 7 returned {body}")
    if error_code is None:
        assert body["member"] is True
    else:
        assert body["code"] == error_code


def list_keys(store: Service) -> list[str]:
    return re.findall("<Key>(.*?)</Key>", store.http.get("/roost?list-type=2").text)


def test_a_publisher_of_b4ced8b_keeps_additions(cluster: Cluster) -> None:
    cluster.publish_ids("opted-out", [1])
    cluster.publish_ids("opted-out", [7], "--add")
    command = [os.environ["B4CED8B_LAUNCHER"], "publish", "opted-out", "-"]
    result = subprocess.run(
        command, input="1\n", env=cluster.environment, capture_output=True, text=True, check=False
    )

    assert result.returncode == 1
    assert "pointers/opted-out has format version" in result.stderr
    check_opted_out(cluster.start_readers(1)[0], "opted-out")


@pytest.mark.parametrize(
    ("is_incremental", "confirmation"),
    [
        (False, ["rebuild-catalog"]),
        (True, ["rebuild-catalog", "--restored"]),
        pytest.param(True, [], marks=known_issue),
    ],
)
def test_a_saved_version_detects_a_restore(
    cluster: Cluster, is_incremental: bool, confirmation: list[str]
) -> None:
    store = cluster.store
    cluster.publish_ids("opted-out", [1])
    backup = {key: store.http.get(f"/roost/{key}").content for key in list_keys(store)}
    version = cluster.publish_ids("opted-out", [7], "--add")
    for key in list_keys(store):
        if is_incremental and store.http.get(f"/roost/{key}").content == backup.get(key):
            del backup[key]
        else:
            store.http.delete(f"/roost/{key}").raise_for_status()
    for key, content in backup.items():
        store.http.put(f"/roost/{key}", content=content).raise_for_status()
    if confirmation:
        cluster.run_command(*confirmation)
    cluster.publish_ids("opted-out", [8], "--add")

    check_opted_out(cluster.start_readers(1)[0], f"opted-out@>={version}", "version_expired")


@pytest.mark.parametrize("is_confirmed", [True, pytest.param(False, marks=known_issue)])
def test_a_saved_version_detects_a_restore_of_disks(
    cluster: Cluster, tmp_path: Path, is_confirmed: bool
) -> None:
    cluster.publish_ids("opted-out", [1])
    shutil.copytree(tmp_path / "store", tmp_path / "snapshot")
    version = cluster.publish_ids("opted-out", [7], "--add")
    cluster.store.process.kill()
    cluster.store.process.wait()
    option = f"--data-directory={tmp_path}/snapshot"
    wait_until(cluster.launch_service("store", option, port=cluster.store.port).is_ready)
    if is_confirmed:
        cluster.run_command("rebuild-catalog", "--restored")
    cluster.publish_ids("opted-out", [8], "--add")

    check_opted_out(cluster.start_readers(1)[0], f"opted-out@>={version}", "version_expired")


@known_issue
def test_a_client_that_names_no_store_gets_no_answer_from_another(cluster: Cluster) -> None:
    cluster.publish_ids("opted-out", [7])
    cluster.publish_ids("opted-out", [8], "--store=s3://roost/staging")
    (reader,) = cluster.start_readers(1)
    reader.process.kill()
    reader.process.wait()
    successor = cluster.launch_reader("--store=s3://roost/staging", port=reader.port)
    wait_until(successor.is_ready)

    check_opted_out(successor, "opted-out")
