"""A store, two readers and a writer, each a process of this checkout's bin/roost."""

import os
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import httpx
import pytest
from mock_servers import MockServers

import roost

REPOSITORY = Path(__file__).parents[3]
START_TIMEOUT_SECONDS = 120


def create_java_command(path: Path, source: str) -> list[str]:
    """Return the command that runs `source` with this checkout's classes."""
    path.write_text(source)
    java = '"$JAVA_HOME/bin/java" -cp "$0/roost-tools/target/lib/*" "$@"'
    script = f'source "$0/bin/find-jdk.sh" && {java}'
    return ["bash", "-c", script, str(REPOSITORY), str(path)]


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.settings: dict[str, Any] = {"token": "read", "publish_token": "publish"}
        self.environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(("AWS_", "ROOST_"))
        } | {
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "ROOST_SKIP_BUILD": "1",
            "ROOST_STORE": "s3://roost",
            "PATH": f"{REPOSITORY / 'bin'}:{os.environ['PATH']}",
        }

    def start_store(self) -> None:
        url = self.launch_service("store", "--data-directory=data", "--latency=0")
        self.environment["ROOST_ENDPOINT"] = url
        self.wait_until_ready(url, accepts_any_status=True)

    def launch_service(self, *arguments: str) -> str:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = f"127.0.0.1:{listener.getsockname()[1]}"
        return self.launch_command(f"http://{address}", ["roost", *arguments, "--listen", address])

    def launch_command(self, url: str, command: Any) -> str:
        self.processes[url] = subprocess.Popen(command, env=self.environment, cwd=self.directory)
        return url

    def launch_reader(self) -> str:
        return self.launch_service("reader", "--memory-limit", "512MiB", "--token", "read")

    def wait_until_ready(self, url: str, accepts_any_status: bool = False) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        with httpx.Client() as http:
            while time.monotonic() < deadline and self.processes[url].poll() is None:
                try:
                    if http.get(f"{url}/readyz").is_success or accepts_any_status:
                        return
                except httpx.TransportError:
                    pass
                time.sleep(0.1)
        raise RuntimeError(f"{url} did not become ready")

    def kill_service(self, url: str) -> None:
        self.processes[url].kill()
        self.processes[url].wait()

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *exception_info: object) -> None:
        for url in self.processes:
            self.kill_service(url)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("cluster")) as started:
        started.start_store()
        readers = [started.launch_reader() for _ in range(2)]
        writer = started.launch_service("writer", "--token", "publish")
        for url in [*readers, writer]:
            started.wait_until_ready(url)
        started.settings.update(readers=readers, writers=writer)
        yield started


@pytest.fixture
def client(cluster: Cluster) -> Iterator[roost.Client]:
    with roost.Client(**cluster.settings) as connected:
        yield connected


@pytest.fixture(params=["blocking", "asyncio"])
def servers(request: pytest.FixtureRequest) -> Iterator[MockServers]:
    with closing(MockServers(uses_asyncio=request.param == "asyncio")) as started:
        yield started
