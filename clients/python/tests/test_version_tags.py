"""Saved versions after restores, on real processes that restart at their addresses."""

import json
import shutil
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import httpx
import pytest
from conftest import Cluster, create_java_command

import roost

# After the restore, the first is at the saved number again, and the second is far past it.
SEGMENTS = ("reused", "passed")

# Prints the answer or the error code of id 2 for each expression on standard input.
JAVA_CHECKER = """
import io.roost.client.RoostClient;
import io.roost.protocol.RoostException;

void main(String[] arguments) {
  try (var client = RoostClient.builder(arguments[0]).setToken("read").connect()) {
    for (String expression; (expression = IO.readln()) != null; ) {
      try {
        IO.println(client.contains(expression, 2).getValue());
      } catch (RoostException error) {
        IO.println(error.getCode().getWireName());
      }
    }
  }
}
"""


@dataclass
class Restored:
    """A store whose disks were restored to version 1, and what its callers kept of version 2."""

    cluster: Cluster
    running_client: roost.Client
    check_in_java: Callable[[str], str]
    kept: dict[str, roost.SegmentVersion]
    lost: dict[str, roost.SegmentVersion]
    cursors: dict[str, str | None]

    def create_client(self) -> roost.Client:
        return roost.Client(**self.cluster.settings)

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        environment = self.cluster.environment | {
            "ROOST_READER": self.cluster.settings["readers"].removeprefix("http://"),
            "ROOST_TOKEN": "read",
        }
        command = ["roost", *arguments]
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)

    def get_response(self, endpoint: str, **parameters: str) -> httpx.Response:
        url = f"{self.cluster.settings['readers']}/v1/{endpoint}"
        return httpx.get(url, params=parameters, headers={"Authorization": "Bearer read"})


def format_version(version: roost.SegmentVersion) -> str:
    return f"{version.version}~{version.version_tag}"


def restore_disks(cluster: Cluster, backup: Path, *command: str) -> None:
    """Stop every process, replace the store's files, run `command`, and start them again."""
    store, *services = cluster.processes
    for url in cluster.processes:
        cluster.kill_service(url)
    shutil.rmtree(cluster.directory / "data")
    shutil.copytree(backup, cluster.directory / "data")
    cluster.launch_command(store, cluster.processes[store].args)
    cluster.wait_until_ready(store, accepts_any_status=True)
    if command:
        subprocess.run(command, env=cluster.environment, check=True)
    for url in services:
        cluster.launch_command(url, cluster.processes[url].args)
    for url in services:
        cluster.wait_until_ready(url)


def start_java_checker(cluster: Cluster, resources: ExitStack) -> Callable[[str], str]:
    reader = cluster.settings["readers"].removeprefix("http://")
    command = [*create_java_command(cluster.directory / "Check.java", JAVA_CHECKER), reader]
    process = resources.enter_context(
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    )

    def check_expression(expression: str) -> str:
        assert process.stdout is not None
        print(expression, file=process.stdin, flush=True)
        return str(process.stdout.readline()).strip()

    return check_expression


@pytest.fixture(scope="module")
def restored(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Restored]:
    with ExitStack() as resources:
        cluster = resources.enter_context(Cluster(tmp_path_factory.mktemp("restored")))
        cluster.start_store()
        reader = cluster.launch_reader()
        writer = cluster.launch_service("writer", "--token", "publish")
        cluster.wait_until_ready(reader)
        cluster.wait_until_ready(writer)
        cluster.settings.update(readers=reader, writers=writer)
        check_in_java = start_java_checker(cluster, resources)
        client = resources.enter_context(roost.Client(**cluster.settings))
        kept = {name: client.publish_ids(name, [0, 1]) for name in SEGMENTS}
        shutil.copytree(cluster.directory / "data", cluster.directory / "backup")

        lost = {name: client.add_ids(name, [2]) for name in SEGMENTS}
        pages = {name: next(client.iterate_pages(f"{name}@2", page_size=1)) for name in SEGMENTS}
        for name in SEGMENTS:
            assert pages[name].version_tags == {name: lost[name].version_tag}
            assert client.contains(name, 2)
            assert check_in_java(f"{name}@latest") == "true"

        restore_disks(cluster, cluster.directory / "backup")
        with roost.Client(**cluster.settings) as publisher:
            for name, addition_count in zip(SEGMENTS, (1, 10), strict=True):
                for index in range(addition_count):
                    publisher.add_ids(name, [100 + index])
                assert not publisher.contains(name, 2)
        cursors = {name: page.next_cursor for name, page in pages.items()}
        yield Restored(cluster, client, check_in_java, kept, lost, cursors)


@pytest.mark.parametrize("name", SEGMENTS)
def test_running_clients_are_refused(restored: Restored, name: str) -> None:
    assert restored.check_in_java(name) == "version_expired"
    with pytest.raises(roost.VersionExpiredError):
        restored.running_client.contains(name, 2)
    with pytest.raises(roost.VersionExpiredError):
        restored.running_client.freeze_query("audience", name)


@pytest.mark.parametrize("name", SEGMENTS)
def test_a_saved_version_is_refused_only_if_it_was_lost(restored: Restored, name: str) -> None:
    lost, kept = restored.lost[name], restored.kept[name]
    for operator in ("@>=", "@"):
        for endpoint in ("count", "members", "export"):
            refusal = restored.get_response(endpoint, q=name + operator + format_version(lost))
            assert refusal.json()["code"] == "version_expired"
            assert restored.get_response(
                endpoint, q=name + operator + format_version(kept)
            ).is_success
    with restored.create_client() as client:
        client.last_seen.record_versions({name: lost.version}, {name: lost.version_tag})
        with pytest.raises(roost.VersionExpiredError):
            client.contains(name, 2)


@pytest.mark.parametrize("name", SEGMENTS)
def test_a_saved_cursor_is_refused(restored: Restored, name: str) -> None:
    with restored.create_client() as client, pytest.raises(roost.RoostError, match="two objects"):
        next(client.iterate_pages(f"{name}@2", cursor=restored.cursors[name]))


def test_commands_report_and_check_tags(restored: Restored) -> None:
    lost, kept = (
        f"passed@>={format_version(saved['passed'])}" for saved in (restored.lost, restored.kept)
    )
    for command in (["count"], ["publish", "copy", "--from-query"]):
        refusal = restored.run_command(*command, lost)
        assert refusal.returncode != 0
        assert "lost in a restore" in refusal.stderr

    published = json.loads(
        restored.run_command("publish", "copy", "--from-query", kept, "--json").stdout
    )
    tag = published["version_tag"]
    assert json.loads(restored.run_command("count", "copy", "--json").stdout)["version_tags"] == {
        "copy": tag
    }
    assert restored.get_response("export", q="copy").headers["Roost-Version-Tags"] == tag
    assert restored.get_response("segments/copy").json()["version_tag"] == tag


def test_version_1_of_a_lost_segment_is_refused_after_a_confirmed_restore(
    restored: Restored,
) -> None:
    """It restores the store again, so it is the module's last test."""
    with restored.create_client() as client:
        assert client.publish_ids("new", [2]).version == 1
    backup = restored.cluster.directory / "backup"
    restore_disks(restored.cluster, backup, "roost", "rebuild-catalog", "--restored")

    with restored.create_client() as client:
        client.publish_ids("new", [3])
        assert restored.run_command("contains", "new", "3").stdout == "true\n"
        with pytest.raises(roost.VersionExpiredError):
            client.contains("new@>=1", 2)
    assert restored.get_response("count", q="new@>=1").json()["code"] == "version_expired"
    assert "lost in a restore" in restored.run_command("count", "new@>=1").stderr
