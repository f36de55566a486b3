"""The README's known issues of input files."""

import re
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
def test_a_total_with_an_unknown_label_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    content = "name,user_id\nAnn,1\nBob,2\nGesamt,3\n"
    is_published = try_publish(cluster, tmp_path / "vip.csv", content, "--column=user_id")

    check_promise(not is_published, f"{is_published=} for a table with a total")


@known_issue
def test_a_partition_of_an_id_column_with_any_name_is_refused(
    cluster: Cluster, tmp_path: Path
) -> None:
    is_published = try_publish(cluster, tmp_path / "kunde=7/part-0.csv", "age\n42\n")

    check_promise(not is_published, f"{is_published=} for the ages of kunde=7")


@known_issue
def test_a_damaged_object_without_a_usable_checksum_is_refused(
    cluster: Cluster, tmp_path: Path
) -> None:
    # The test store ignores partNumber in a HEAD, so a composite ETag cannot be verified.
    http, path = cluster.store.http, "/exports/vip.txt"
    (upload_id,) = re.findall("<UploadId>(.*?)<", http.post(f"{path}?uploads").text)
    parts = ""
    for number, content in enumerate([b"1234567\n" * (1 << 20), b"7654321\n"], 1):
        response = http.put(f"{path}?partNumber={number}&uploadId={upload_id}", content=content)
        etag = response.headers["ETag"]
        parts += f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>"
    body = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>"
    http.post(f"{path}?uploadId={upload_id}", content=body).raise_for_status()
    for file in (tmp_path / "store").rglob("*"):
        if file.is_file() and b"7654321\n" in (stored := file.read_bytes()):
            file.write_bytes(stored.replace(b"7654321\n", b"7654320\n"))
    output = ""
    with suppress(subprocess.CalledProcessError):
        output = str(cluster.run_command("publish", "vip", f"s3:/{path}", "--dry-run"))

    check_promise("7654320" not in output, f"the load has a damaged id: {output}")


@known_issue
def test_a_sum_in_a_file_of_one_column_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    content = "user_id\n1001\n1002\n1003\n3006\n"
    is_published = try_publish(cluster, tmp_path / "vip.csv", content)

    check_promise(not is_published, f"{is_published=} for a column with its sum")


@known_issue
def test_an_unnamed_id_partition_above_a_date_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    part = tmp_path / "export/101/2027-01-08/part-0.csv"
    part.parent.mkdir(parents=True)
    part.write_text("age\n42\n")
    output = b""
    with suppress(subprocess.CalledProcessError):
        output = cluster.run_command("publish", "vip", str(tmp_path / "export"))

    check_promise(not output, f"the ages of user 101 were published: {output!r}")
