"""The README's known issues of input files."""

import subprocess
from contextlib import suppress
from pathlib import Path

from cluster import Cluster, check_promise, known_issue


def try_publish(cluster: Cluster, file: Path, content: str, *options: str) -> bool:
    file.parent.mkdir(exist_ok=True)
    file.write_text(content)
    with suppress(subprocess.CalledProcessError):
        cluster.run_command("publish", "vip", str(file), *options)
        return True
    return False


@known_issue
def test_a_labelled_total_is_not_loaded_as_an_id(cluster: Cluster, tmp_path: Path) -> None:
    content = "name,user_id\nAnn,1\nBob,2\nTotal users,3\n"
    is_published = try_publish(cluster, tmp_path / "vip.csv", content, "--column=user_id")

    check_promise(not is_published, f"{is_published=} for a table with a total")


@known_issue
def test_a_small_id_is_not_refused_as_a_total(cluster: Cluster, tmp_path: Path) -> None:
    content = "user_id,product\n1001,Soap\n1,Total Care Mouthwash\n1007,Comb\n"
    is_published = try_publish(cluster, tmp_path / "vip.csv", content, "--column=user_id")

    check_promise(is_published, f"{is_published=} for a table without a total")


@known_issue
def test_a_single_partition_of_the_id_column_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    is_published = try_publish(cluster, tmp_path / "user_id=7/part-0.csv", "age\n42\n")

    check_promise(not is_published, f"{is_published=} for the ages of user_id=7")
