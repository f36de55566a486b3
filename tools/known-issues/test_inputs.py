"""The assumptions about input files in docs/guarantees.md."""

import re
import socket
import subprocess
from pathlib import Path

import pytest

from cluster import LAUNCHER, Cluster, check_promise, known_issue, wait_until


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
        ("vip.csv", "user_id\n1001\n1002\n1003\n3006\n3\n", 3006),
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


@known_issue
@pytest.mark.parametrize(
    ("name", "content", "options", "wrong_id"),
    [
        pytest.param("vip.txt", "1001\n2002\n30", [], 30, id="cut-off-text"),
        pytest.param("101/vip.csv", "age\n42\n", [], 42, id="ids-in-directory-names"),
        # MySQL wrote the fields '"a', 'b"', 7 and 8.
        pytest.param(
            "vip.csv", '"a,b",7,8\n', ["--column=3", "--quoting=backslash"], 8, id="wrong-quoting"
        ),
    ],
)
def test_an_input_with_the_bytes_of_a_valid_one_is_refused(
    cluster: Cluster, tmp_path: Path, name: str, content: str, options: list[str], wrong_id: int
) -> None:
    path = tmp_path / "export" / name
    path.parent.mkdir(parents=True)
    path.write_text(content)

    check_refusal(cluster, [str(tmp_path / "export"), *options], wrong_id, name)


@known_issue
def test_a_body_that_continues_after_its_content_length_is_refused(cluster: Cluster) -> None:
    writer = cluster.launch_service("writer")
    wait_until(writer.is_ready)
    with socket.create_connection(("127.0.0.1", writer.port)) as connection:
        connection.sendall(
            b"PUT /v1/segments/vip?start_version=0 HTTP/1.1\r\nHost: 127.0.0.1\r\n"
            b"Content-Length: 7\r\n\r\n1001\n30"
        )
        # The rest of the id 3003 is still in transit.
        status = connection.makefile("rb").readline().split()[1]

    assert status in (b"200", b"400")
    check_promise(status == b"400", "the cut id 30 was published")
