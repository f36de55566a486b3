"""Starts this checkout's processes on loopback, and marks tests of known issues."""

import json
import os
import random
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import httpx
import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
LAUNCHER = REPOSITORY / "bin/roost"


class BrokenPromiseError(Exception):
    """The expected failure. Any other exception means that the test itself is broken."""


# A marked test that passes fails the run, so the issue's fix must also delete the mark.
known_issue = pytest.mark.xfail(raises=BrokenPromiseError, strict=True)


def check_promise(is_kept: bool, observation: str) -> None:
    print(observation)
    if not is_kept:
        raise BrokenPromiseError(observation)


def wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 180
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError("the predicate is still false after 180 s")
        time.sleep(0.05)


def find_free_port() -> int:
    """Avoids the ephemeral range, so that a restarted service gets its port again."""
    while True:
        port = random.SystemRandom().randrange(29_000, 32_000)
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return port


@dataclass(frozen=True)
class Service:
    port: int
    process: subprocess.Popen[bytes]
    http: httpx.Client

    def is_ready(self) -> bool:
        assert self.process.poll() is None, f"the service on port {self.port} has exited"
        with suppress(httpx.TransportError):
            return self.http.get("/readyz").is_success
        return False

    def get_metric(self, name: str) -> float:
        samples = (line.rsplit(" ", 1) for line in self.http.get("/metrics").text.splitlines())
        return sum(float(value) for series, value in samples if series.split("{")[0] == name)

    def send_checks(self, segment: str, ids: list[int]) -> int:
        """Sends one RESP pipeline, and returns the number of errors."""
        prefix = f"*3\r\n$6\r\nGETBIT\r\n${len(segment)}\r\n{segment}\r\n$10\r\n"
        with socket.create_connection(("127.0.0.1", self.port), timeout=180) as connection:
            connection.sendall("".join(f"{prefix}{id:010}\r\n" for id in ids).encode())
            replies = connection.makefile("rb")
            return sum(not replies.readline().startswith(b":") for _ in ids)


class Cluster:
    def __init__(self, directory: Path, *store_options: str) -> None:
        self.processes: list[subprocess.Popen[bytes]] = []
        self.environment = {name: os.environ[name] for name in ("PATH", "JAVA_HOME")} | {
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "HOME": str(directory),
            "ROOST_STORE": "s3://roost",
            "ROOST_SKIP_BUILD": "1",
        }
        self.store = self.launch_service(
            "store", f"--data-directory={directory}/store", *store_options
        )
        self.environment["ROOST_ENDPOINT"] = f"http://127.0.0.1:{self.store.port}"
        wait_until(self.store.is_ready)

    def launch_service(self, *arguments: str, port: int = 0) -> Service:
        port = port or find_free_port()
        command = [str(LAUNCHER), *arguments, f"--listen=127.0.0.1:{port}"]
        self.processes.append(subprocess.Popen(command, env=self.environment))
        http = httpx.Client(base_url=f"http://127.0.0.1:{port}", timeout=180, trust_env=False)
        return Service(port, self.processes[-1], http)

    def launch_reader(self, *arguments: str, port: int = 0) -> Service:
        return self.launch_service(
            "reader", "--memory-limit=512MiB", "--warm-up=0", *arguments, port=port
        )

    def start_readers(self, count: int) -> list[Service]:
        readers = [self.launch_reader() for _ in range(count)]
        wait_until(
            lambda: all(
                reader.is_ready() and reader.get_metric("roost_members") == count
                for reader in readers
            )
        )
        return readers

    def run_command(self, *arguments: str, content: bytes = b"") -> bytes:
        return subprocess.check_output([LAUNCHER, *arguments], input=content, env=self.environment)

    def publish_ids(self, segment: str, ids: Iterable[int], *options: str) -> int:
        """Returns the version."""
        content = "\n".join(map(str, ids)).encode()
        output = self.run_command("publish", "--json", segment, *options, "-", content=content)
        return int(json.loads(output)["version"])

    def publish_bitmaps(self, segment: str, chunk_count: int) -> range:
        """Publishes the even ids of chunk_count chunks of 8 KiB, and returns the range of all ids."""
        keys = range(chunk_count)
        content = b"".join(
            [
                struct.pack("<II", 12346, chunk_count),
                *(struct.pack("<HH", key, 32767) for key in keys),
                *(struct.pack("<I", 8 + 8 * chunk_count + 8192 * key) for key in keys),
                b"\x55" * 8192 * chunk_count,
            ]
        )
        self.run_command("publish", segment, "--format=roaring", "-", content=content)
        return range(chunk_count << 16)

    def close(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
