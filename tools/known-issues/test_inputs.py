"""The assumptions about input files in docs/guarantees.md."""

import re
import subprocess
from pathlib import Path

import pytest

from cluster import LAUNCHER, BrokenPromiseError, Cluster, check_promise

# These results do not depend on timing, so a pass means that an assumption is outdated.
known_issue = pytest.mark.xfail(raises=BrokenPromiseError, strict=True)


def check_refusal(cluster: Cluster, arguments: list[str], wrong_id: int, message: str) -> None:
    """Passes only for an error with message, and is an expected failure only for wrong_id."""
    result = subprocess.run(
        [LAUNCHER, "publish", "vip", *arguments],
        env=cluster.environment,
        capture_output=True,
        text=True,
        check=False,
    )
    if result.returncode == 0:
        (reader,) = cluster.start_readers(1)
        body = reader.http.get("/v1/contains", params={"q": "vip", "id": wrong_id}).json()
        assert body["member"] is True
    check_promise(result.returncode != 0, f"{arguments} published the id {wrong_id}")
    assert message in result.stderr


@pytest.mark.parametrize(
    ("name", "content", "wrong_id"),
    [
        ("vip.csv", "name,user_id\nAnn,1001\nBob,1002\nEve,1003\nGesamt,3006\n", 3006),
        ("vip.csv", "user_id\n1001\n1002\n1003\n3006\n", 3006),
        pytest.param("vip.csv", "name,user_id\nAnn,1\nBob,2\nGesamt,3\n", 3, marks=known_issue),
        pytest.param("vip.csv", "user_id\n1001\n1002\n1003\n3006\n3\n", 3006, marks=known_issue),
        pytest.param("vip.txt", "1001\n1002\n1003\n3006\n", 3006, marks=known_issue),
    ],
)
def test_a_total_with_an_unknown_label_is_refused(
    cluster: Cluster, tmp_path: Path, name: str, content: str, wrong_id: int
) -> None:
    (tmp_path / name).write_text(content)

    check_refusal(cluster, [str(tmp_path / name), "--column=user_id"], wrong_id, "--no-totals")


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

    check_refusal(cluster, [f"s3:/{path}"], 7654320, "checksum")
