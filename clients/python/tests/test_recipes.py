"""Runs the code blocks of docs/recipes.md."""

import asyncio
import json
import re
import subprocess
from pathlib import Path
from typing import Any

import httpx
import pytest
from conftest import REPOSITORY, Cluster

import roost


def read_code(language: str) -> str:
    page = (REPOSITORY / "docs/recipes.md").read_text(encoding="utf-8")
    return "\n".join(re.findall(rf"```{language}\n(.*?)```", page, re.DOTALL))


RECIPES: dict[str, Any] = {}
exec(read_code("python"), RECIPES)

# Prints each batch, and waits for a line of input before the next.
JAVA_MAIN = """
void main(String[] arguments) {
  try (RoostClient client = RoostClient.builder(arguments[0]).setToken("read").connect();
      ResultIterator ids = client.iterateMembers(arguments[1]).getValue()) {
    Sender.sendMessages(client, ids, 1000, batch -> IO.readln(Arrays.toString(batch) + "\\n"));
  }
}
"""


@pytest.fixture(autouse=True)
def reset_opt_outs(client: roost.Client) -> None:
    client.publish_ids("opted-out", [0], roost.LoadOptions(allow_removals=True))


def list_members(client: roost.Client, expression: str) -> list[int]:
    return [id for page in client.iterate_pages(expression) for id in page.ids]


def test_streams_unsubscribes_idempotently(client: roost.Client, cluster: Cluster) -> None:
    async def deliver_events() -> int:
        async with roost.AsyncClient(**cluster.settings) as producer:
            await RECIPES["record_unsubscribes"](producer, {f"e{id}": id for id in range(1, 200)})
            return (await producer.get_history("opted-out", limit=1))[0].version

    version = asyncio.run(deliver_events())
    assert asyncio.run(deliver_events()) == version
    assert list_members(client, f"opted-out@{version}") == list(range(200))


def test_a_reused_event_id_acknowledges_no_other_user(
    client: roost.Client, cluster: Cluster
) -> None:
    async def deliver_events() -> None:
        async with roost.AsyncClient(**cluster.settings) as producer:
            events = {f"reused-{id}": id for id in range(1, 20)}
            await RECIPES["record_unsubscribes"](producer, events)
            for event_id in events:
                with pytest.raises(roost.RoostError, match="other content"):
                    await RECIPES["record_unsubscribes"](producer, {event_id: 99})

    asyncio.run(deliver_events())


def test_each_send_of_a_campaign_has_its_own_audience(client: roost.Client) -> None:
    def send_campaign(progress: dict[str, str]) -> list[int]:
        sent: list[int] = []
        RECIPES["send_campaign"](client, "weekly", "subscribers", sent.extend, progress)
        return sent

    def fail_batch(ids: list[int]) -> None:
        raise InterruptedError

    interrupted: dict[str, str] = {}
    client.publish_ids("subscribers", [21, 22])
    with pytest.raises(InterruptedError):
        RECIPES["send_campaign"](client, "weekly", "subscribers", fail_batch, interrupted)
    for subscribers in ([23, 24], [25, 26]):
        client.publish_ids("subscribers", subscribers)
        assert send_campaign({}) == subscribers

    assert send_campaign(interrupted) == [21, 22]
    assert send_campaign(interrupted) == []
    with pytest.raises(roost.SegmentNotFoundError):
        client.get_segment(interrupted["segment"])


@pytest.mark.parametrize("error_type", [roost.SegmentNotFoundError, roost.GuardRefusedError])
def test_a_send_resumes_after_a_refused_freeze(
    client: roost.Client, cluster: Cluster, error_type: type[roost.RoostError]
) -> None:
    operand = f"late-{error_type.__name__.lower()}"
    if error_type is roost.GuardRefusedError:
        client.publish_ids(operand, [], roost.LoadOptions(allow_empty=True))
    sent: list[int] = []
    progress: dict[str, str] = {}
    with roost.Client(**cluster.settings) as sender:
        with pytest.raises(error_type):
            RECIPES["send_campaign"](sender, "early", operand, sent.extend, progress)
        client.publish_ids(operand, [21, 22])

        RECIPES["send_campaign"](sender, "early", operand, sent.extend, progress)

    assert sent == [21, 22]


def test_a_send_skips_an_id_that_another_client_has_just_unsubscribed(
    client: roost.Client, cluster: Cluster
) -> None:
    audience = f"readers@{client.publish_ids('readers', range(6000)).version}"
    sent: list[int] = []
    with roost.Client(cluster.settings["readers"], token="read") as sender:

        def send_batch(ids: list[int]) -> None:
            sent.extend(ids)
            client.add_ids("opted-out", [ids[-1] + 1])

        RECIPES["send_audience"](sender, audience, send_batch, {})

    assert set(range(6000)) - set(sent) == {0, 1000, 1500, 2500, 3000, 4000, 4500, 5500}


def test_a_java_send_skips_an_id_that_was_just_unsubscribed(
    client: roost.Client, cluster: Cluster, tmp_path: Path
) -> None:
    audience = f"members@{client.publish_ids('members', range(6000)).version}"
    source = tmp_path / "Send.java"
    source.write_text(read_code("java") + JAVA_MAIN)
    readers = ",".join(url.removeprefix("http://") for url in cluster.settings["readers"])
    script = 'source bin/find-jdk.sh && "$JAVA_HOME/bin/java" -cp "roost-tools/target/lib/*" "$@"'
    command = ["bash", "-c", script, "java", str(source), readers, audience]
    sent: list[int] = []
    with subprocess.Popen(
        command, cwd=REPOSITORY, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as sender:
        assert sender.stdout is not None
        for line in sender.stdout:
            sent.extend(json.loads(line))
            client.add_ids("opted-out", [sent[-1] + 1])
            print(file=sender.stdin, flush=True)

    assert sender.returncode == 0
    assert sent == [id for id in range(6000) if id % 1000]


def test_a_repair_keeps_later_unsubscribes(client: roost.Client) -> None:
    good = client.publish_ids("opted-out", range(100))
    client.publish_ids("opted-out", range(10))
    client.add_ids("opted-out", [100])

    RECIPES["restore_dropped_ids"](client, good.version)

    assert list_members(client, "opted-out") == list(range(101))


def test_a_repair_resumes_after_the_good_version_has_expired(
    client: roost.Client, cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupt_call(*arguments: object) -> None:
        raise InterruptedError

    good = client.publish_ids("opted-out", range(100))
    client.publish_ids("opted-out", range(10))
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(client, "add_ids", interrupt_call)
        RECIPES["restore_dropped_ids"](client, good.version)
    bucket = f"{cluster.environment['ROOST_ENDPOINT']}/roost"
    listing = httpx.get(bucket, params={"list-type": 2, "prefix": "data/"}).text
    (key,) = re.findall(rf"<Key>([^<]*/opted-out/{good.version}-[^<]*)</Key>", listing)
    httpx.delete(f"{bucket}/{key}").raise_for_status()

    RECIPES["restore_dropped_ids"](client, good.version)

    assert list_members(client, "opted-out") == list(range(100))


def test_a_send_survives_a_readers_death_and_its_own(
    client: roost.Client, cluster: Cluster
) -> None:
    audience = range(0, 2**32, 2**32 // 20_000)
    client.publish_ids("vip", audience)
    client.publish_ids("opted-out", audience[::3])
    sent: list[int] = []
    progress: dict[str, str] = {}
    batch_count = 0

    def send_batch(ids: list[int]) -> None:
        nonlocal batch_count
        batch_count += 1
        if batch_count == 2:
            readers = client._servers["reader"]
            cluster.kill_service(readers.urls[readers.index])
            client.add_ids("opted-out", audience[2000:2500])
            client.publish_ids("vip", [7])
        if batch_count == 9:
            raise InterruptedError
        sent.extend(ids)

    with pytest.raises(InterruptedError):
        RECIPES["send_campaign"](client, "spring", "vip", send_batch, progress)
    RECIPES["send_campaign"](client, "spring", "vip", send_batch, progress)

    assert sent == sorted(set(audience) - set(audience[::3]) - set(audience[2000:2500]))


def test_restores_a_backup(client: roost.Client, cluster: Cluster, tmp_path: Path) -> None:
    client.publish_ids("opted-out", [1, 2])
    subprocess.run(
        ["roost", "backup", "--to", "backups"], env=cluster.environment, cwd=tmp_path, check=True
    )
    (tmp_path / "unsubscribes-since-backup.txt").write_text("3\n")

    with Cluster(tmp_path) as restored:
        restored.start_store()
        subprocess.run(
            ["sh", "-ec", read_code("sh")], env=restored.environment, cwd=tmp_path, check=True
        )
        reader = restored.launch_reader()
        restored.wait_until_ready(reader)
        with roost.Client(reader, token="read") as restarted:
            assert list_members(restarted, "opted-out") == [1, 2, 3]
