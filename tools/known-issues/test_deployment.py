"""The known issues of the chart."""

import re
import subprocess

from cluster import REPOSITORY, check_promise, known_issue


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

    check_promise(count == 0, f"{count} StatefulSets update at once")


@known_issue
def test_a_new_disk_limit_changes_no_immutable_field_without_a_cluster() -> None:
    before, after = (
        re.findall(
            r"requests: \{storage: (\w+)",
            render_readers("reader.disk.storageClassName=local", f"reader.disk.limit={limit}"),
        )
        for limit in ("1Gi", "2Gi")
    )

    check_promise(before == after, f"volumeClaimTemplates changed from {before} to {after}")
