"""The README's known issues of the chart and of the memory limit."""

import os
import re
import subprocess
import zipfile
from pathlib import Path

from cluster import REPOSITORY, Cluster, check_promise, known_issue


def render_readers(*settings: str) -> str:
    command = [
        "helm",
        "template",
        "helm/roost",
        "--values=test/values.yaml",
        "--show-only=templates/reader.yaml",
    ]
    command += [f"--set={setting}" for setting in settings]
    return subprocess.check_output(command, cwd=REPOSITORY / "deploy", text=True)


@known_issue
def test_an_upgrade_restarts_one_reader_at_a_time() -> None:
    count = render_readers().count("podManagementPolicy: Parallel")

    check_promise(count == 0, f"{count} StatefulSets update at once, without minReadySeconds")


@known_issue
def test_a_new_disk_limit_changes_no_immutable_field() -> None:
    before, after = (
        re.findall(
            r"requests: \{storage: (\w+)",
            render_readers("reader.disk.storageClassName=local", f"reader.disk.limit={limit}"),
        )
        for limit in ("1Gi", "2Gi")
    )

    check_promise(before == after, f"volumeClaimTemplates changed from {before} to {after}")


@known_issue
def test_a_reader_keeps_its_limit_through_a_native_allocation(
    cluster: Cluster, tmp_path: Path
) -> None:
    ids = cluster.publish_bitmaps("large", 32_768)
    (reader,) = cluster.start_readers(1)
    for first_id in 3 * list(ids[:: 1 << 26]):
        reader.send_checks("large", list(range(first_id, first_id + (1 << 26), 1 << 17)))
    agent = "io/roost/reader/NativeAllocationAgent"
    with zipfile.ZipFile(tmp_path / "agent.jar", "w") as jar:
        jar.writestr("META-INF/MANIFEST.MF", f"Agent-Class: {agent.replace('/', '.')}\n")
        jar.write(REPOSITORY / f"roost-reader/target/test-classes/{agent}.class", f"{agent}.class")
    # The agent allocates 200 MiB at once.
    command = [f"{os.environ['JAVA_HOME']}/bin/jcmd", str(reader.process.pid), "JVMTI.agent_load"]
    subprocess.run([*command, str(tmp_path / "agent.jar"), '"200,0"'], check=True)

    (peak_kib,) = re.findall(
        r"VmHWM:\s*(\d+)", Path(f"/proc/{reader.process.pid}/status").read_text()
    )
    check_promise(int(peak_kib) <= 512 << 10, f"the peak was {int(peak_kib) >> 10} of 512 MiB")
