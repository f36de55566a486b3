"""Runs the code of docs/recipes.md, and the Kafka recipe's loads, with and without event time."""

import asyncio
import itertools
import json
import re
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import httpx
import pytest
from conftest import REPOSITORY, Cluster
from mock_servers import MockServers

import roost

START_TIME = datetime.now(timezone.utc) - timedelta(hours=1)


def read_blocks(language: str, page_name: str) -> list[str]:
    page = (REPOSITORY / "docs" / page_name).read_text(encoding="utf-8")
    return re.findall(rf"```{language}\n(.*?)```", page, re.DOTALL)


def read_code(language: str) -> str:
    return "\n".join(read_blocks(language, "recipes.md"))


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


@dataclass
class OptOutList:
    """Loads `opted-out`, with rising event times if its policy has them."""

    client: roost.Client
    has_event_time: bool
    time: datetime = START_TIME

    def advance_time(self) -> datetime | None:
        self.time += timedelta(seconds=1)
        return self.time if self.has_event_time else None

    def publish_ids(self, ids: Iterable[int]) -> roost.SegmentVersion:
        options = roost.LoadOptions(allow_removals=True, as_of=self.advance_time())
        return self.client.publish_ids("opted-out", ids, options)

    def add_ids(self, ids: Iterable[int]) -> None:
        self.client.add_ids("opted-out", ids, roost.LoadOptions(as_of=self.advance_time()))


@pytest.fixture(params=[False, True], ids=["plain", "event time"])
def has_event_time(request: pytest.FixtureRequest) -> bool:
    return bool(request.param)


plain_only = pytest.mark.parametrize("has_event_time", [False])
event_time_only = pytest.mark.parametrize("has_event_time", [True])


@pytest.fixture(autouse=True)
def opt_outs(client: roost.Client, has_event_time: bool) -> Iterator[OptOutList]:
    client.publish_ids("opted-out", [], roost.LoadOptions(allow_empty=True, allow_removals=True))
    client.update_policy("opted-out", event_time=has_event_time)
    created = OptOutList(client, has_event_time)
    created.publish_ids([0])
    yield created
    client.update_policy("opted-out", event_time=False, max_removed_share=1)


def list_members(client: roost.Client, expression: str) -> list[int]:
    return [id for page in client.iterate_pages(expression) for id in page.ids]


@plain_only
def test_streams_unsubscribes_idempotently(client: roost.Client, cluster: Cluster) -> None:
    async def deliver_events() -> int:
        async with roost.AsyncClient(**cluster.settings) as producer:
            await RECIPES["record_unsubscribes"](producer, {f"e{id}": id for id in range(1, 200)})
            return (await producer.get_history("opted-out", limit=1))[0].version

    version = asyncio.run(deliver_events())
    assert asyncio.run(deliver_events()) == version
    assert list_members(client, f"opted-out@{version}") == list(range(200))


@plain_only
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


@plain_only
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
@plain_only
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
    client: roost.Client, opt_outs: OptOutList, cluster: Cluster
) -> None:
    audience = f"readers@{client.publish_ids('readers', range(6000)).version}"
    sent: list[int] = []
    with roost.Client(cluster.settings["readers"], token="read") as sender:

        def send_batch(ids: list[int]) -> None:
            sent.extend(ids)
            opt_outs.add_ids([ids[-1] + 1])

        RECIPES["send_audience"](sender, audience, send_batch, {})

    assert set(range(6000)) - set(sent) == {0, 1000, 1500, 2500, 3000, 4000, 4500, 5500}


def test_a_java_send_skips_an_id_that_was_just_unsubscribed(
    client: roost.Client, opt_outs: OptOutList, cluster: Cluster, tmp_path: Path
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
            opt_outs.add_ids([sent[-1] + 1])
            print(file=sender.stdin, flush=True)

    assert sender.returncode == 0
    assert sent == [id for id in range(6000) if id % 1000]


def test_a_repair_keeps_later_unsubscribes(client: roost.Client, opt_outs: OptOutList) -> None:
    good = opt_outs.publish_ids(range(100))
    opt_outs.publish_ids(range(10))
    opt_outs.add_ids([100])

    RECIPES["restore_dropped_ids"](client, good.version)

    assert list_members(client, "opted-out") == list(range(101))


@event_time_only
def test_a_dated_repair_undoes_two_exports_and_no_later_event(
    client: roost.Client, opt_outs: OptOutList
) -> None:
    good = opt_outs.publish_ids(range(100))
    opt_outs.publish_ids(range(10))
    opt_outs.publish_ids(range(5))
    client.publish_events("opted-out", [roost.Event(50, "remove", opt_outs.time + timedelta(0, 1))])

    RECIPES["restore_dropped_ids"](client, good.version)

    assert list_members(client, "opted-out") == [id for id in range(100) if id != 50]


def crash_after(batch_count: int, sent: list[int]) -> Callable[[list[int]], None]:
    batch_indexes = itertools.count()

    def send_batch(ids: list[int]) -> None:
        if next(batch_indexes) == batch_count:
            raise InterruptedError
        sent.extend(ids)

    return send_batch


def delete_object(cluster: Cluster, segment: str, version: int) -> None:
    """As a collection does after the retention."""
    bucket = f"{cluster.environment['ROOST_ENDPOINT']}/roost"
    listing = httpx.get(bucket, params={"list-type": 2, "prefix": "data/"}).text
    (key,) = re.findall(rf"<Key>([^<]*/{segment}/{version}-[^<]*)</Key>", listing)
    httpx.delete(f"{bucket}/{key}").raise_for_status()


def test_a_send_continues_without_an_erased_recipient(
    client: roost.Client, cluster: Cluster
) -> None:
    client.publish_ids("erasable", range(1, 6001))
    sent: list[int] = []
    progress: dict[str, str] = {}
    with pytest.raises(InterruptedError):
        RECIPES["send_campaign"](client, "erasure", "erasable", crash_after(3, sent), progress)
    client.remove_ids(progress["segment"], [5, 2700])
    delete_object(cluster, progress["segment"], 1)

    RECIPES["send_campaign"](client, "erasure", "erasable", sent.extend, progress)

    assert sent == [id for id in range(1, 6001) if id != 2700]


@pytest.fixture
def kafka_recipe(monkeypatch: pytest.MonkeyPatch) -> dict[str, Any]:
    """tools/pipelines/run tests it with a broker."""
    monkeypatch.setitem(sys.modules, "confluent_kafka", Mock(KafkaException=OSError))
    recipe: dict[str, Any] = {}
    exec(read_blocks("python", "pipelines.md")[0], recipe)
    return recipe


def create_message(
    id: object, time: object = START_TIME + timedelta(minutes=5), is_subscribed: object = False
) -> Mock:
    text = time.isoformat() if isinstance(time, datetime) else time
    value = json.dumps({"user_id": id, "subscribed": is_subscribed, "time": text})
    return Mock(**{"error.return_value": None, "value.return_value": value.encode()})


@event_time_only
def test_an_invalid_kafka_event_holds_up_no_other(
    client: roost.Client, kafka_recipe: dict[str, Any]
) -> None:
    client.update_policy("opted-out", max_removed_share=0)
    ahead = create_message(20, START_TIME + timedelta(days=365))
    invalid = [
        ahead,
        create_message(0, is_subscribed=True),
        create_message(21, datetime(2027, 1, 1)),
        create_message(22, datetime(1, 1, 1, tzinfo=timezone.utc)),
        create_message(23, None),
        create_message(24, is_subscribed=None),
        create_message(2**32),
        create_message(True),
        Mock(**{"error.return_value": None, "value.return_value": None}),
    ]
    valid = [create_message(id) for id in range(1, 10)]

    errors = dict(kafka_recipe["apply_messages"](client, [*valid[:5], *invalid, *valid[5:]]))

    assert list_members(client, "opted-out") == list(range(10))
    assert errors.keys() == set(invalid)
    assert "of id 20" in str(errors[ahead])


@pytest.mark.parametrize("code", ["version_expired", "invalid_argument"])
def test_expired_kafka_events_take_few_requests(kafka_recipe: dict[str, Any], code: str) -> None:
    messages = [create_message(id, START_TIME + timedelta(seconds=id)) for id in range(1024)]
    applied_ids: list[int] = []

    def publish_events(_segment: str, events: list[roost.Event], source: str) -> None:
        if int(events[0].id) < 700:
            raise roost.RoostError(code, "as_of is older than the kept updates of opted-out")
        applied_ids.extend(int(event.id) for event in events)

    client = Mock(**{"publish_events.side_effect": publish_events})
    errors = dict(kafka_recipe["apply_messages"](client, messages))

    assert errors.keys() == set(messages[:700])
    assert sorted(applied_ids) == list(range(700, 1024))
    assert client.publish_events.call_count <= 21


@pytest.mark.parametrize(("fraction", "microsecond"), [(".12", 120_000), (".123456789", 123_456)])
def test_a_kafka_event_may_have_any_fraction(
    kafka_recipe: dict[str, Any], fraction: str, microsecond: int
) -> None:
    event = kafka_recipe["parse_event"](
        create_message(1, f"2027-01-09t08:15:00{fraction}z").value()
    )

    assert event.as_of == datetime(2027, 1, 9, 8, 15, 0, microsecond, timezone.utc)


@plain_only
def test_a_list_without_event_time_ends_the_kafka_consumer(
    client: roost.Client, kafka_recipe: dict[str, Any]
) -> None:
    with pytest.raises(roost.GuardRefusedError, match="does not use event time"):
        kafka_recipe["apply_messages"](client, [create_message(1), create_message(2)])


@plain_only
def test_the_kafka_consumer_joins_its_callers_group_and_skips_no_offset(
    kafka_recipe: dict[str, Any],
) -> None:
    consumer_type = kafka_recipe["Consumer"]
    consumer_type.return_value.consume.side_effect = InterruptedError

    with pytest.raises(InterruptedError):
        kafka_recipe["consume_consent"](None, {"group.id": "staging", "enable.auto.commit": True})

    (settings,) = consumer_type.call_args.args
    assert settings == {
        "group.id": "staging",
        "max.poll.interval.ms": 3_600_000,
        "enable.auto.commit": False,
        "auto.offset.reset": "error",
    }


def test_a_repair_resumes_after_the_good_version_has_expired(
    client: roost.Client, opt_outs: OptOutList, cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupt_call(*arguments: object) -> None:
        raise InterruptedError

    good = opt_outs.publish_ids(range(100))
    opt_outs.publish_ids(range(10))
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(client, "add_ids", interrupt_call)
        RECIPES["restore_dropped_ids"](client, good.version)
    delete_object(cluster, "opted-out", good.version)

    RECIPES["restore_dropped_ids"](client, good.version)

    assert list_members(client, "opted-out") == list(range(100))


@plain_only  # It kills one of the two readers.
def test_a_send_survives_a_readers_death_and_its_own(
    client: roost.Client, opt_outs: OptOutList, cluster: Cluster
) -> None:
    audience = range(0, 2**32, 2**32 // 20_000)
    client.publish_ids("vip", audience)
    opt_outs.publish_ids(audience[::3])
    sent: list[int] = []
    progress: dict[str, str] = {}
    batch_count = 0

    def send_batch(ids: list[int]) -> None:
        nonlocal batch_count
        batch_count += 1
        if batch_count == 2:
            readers = client._servers["reader"]
            cluster.kill_service(readers.urls[readers.index])
            opt_outs.add_ids(audience[2000:2500])
            client.publish_ids("vip", [7])
        if batch_count == 9:
            raise InterruptedError
        sent.extend(ids)

    with pytest.raises(InterruptedError):
        RECIPES["send_campaign"](client, "spring", "vip", send_batch, progress)
    RECIPES["send_campaign"](client, "spring", "vip", send_batch, progress)

    assert sent == sorted(set(audience) - set(audience[::3]) - set(audience[2000:2500]))


@plain_only
def test_the_spark_filter_pins_the_latest_version(
    servers: MockServers, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setitem(sys.modules, "pyarrow", Mock())
    recipe: dict[str, Any] = {"roost": roost, "DataFrame": Mock}
    exec(read_blocks("python", "pipelines.md")[-1], recipe)
    versions = {"versions": {"vip": 2}, "version_tags": {"vip": "0" * 15 + "2"}}
    servers.outcomes.append(httpx.Response(200, json={"count": 1, **versions}))

    recipe["filter_by_segment"](Mock(), "user_id", "vip", {"readers": servers.urls})

    assert servers.requests[0].parameters["q"] == "vip@latest"


def test_restores_a_backup(
    client: roost.Client, opt_outs: OptOutList, cluster: Cluster, tmp_path: Path
) -> None:
    opt_outs.publish_ids([1, 2])
    client.publish_ids("restorable", range(1, 4001))
    backed_up: dict[str, str] = {}
    lost: dict[str, str] = {}
    sent: list[int] = []
    with pytest.raises(InterruptedError):
        RECIPES["send_campaign"](client, "kept", "restorable", crash_after(2, sent), backed_up)
    subprocess.run(
        ["roost", "backup", "--to", "backups"], env=cluster.environment, cwd=tmp_path, check=True
    )
    with pytest.raises(InterruptedError):
        RECIPES["send_campaign"](client, "lost", "restorable", crash_after(2, []), lost)
    (tmp_path / "unsubscribes-since-backup.txt").write_text("3\n")

    async def replay_events(writer: str) -> None:
        events = [roost.Event(id, "add", opt_outs.time) for id in (2, 3)]
        async with roost.AsyncClient(writers=writer, publish_token="publish") as producer:
            await RECIPES["record_consent"](producer, events)

    with Cluster(tmp_path) as restored:
        restored.start_store()
        commands = read_code("sh").splitlines()[: 1 if opt_outs.has_event_time else None]
        script = "\n".join(commands)
        subprocess.run(["sh", "-ec", script], env=restored.environment, cwd=tmp_path, check=True)
        writer = restored.launch_service("writer", "--token", "publish")
        if opt_outs.has_event_time:
            restored.wait_until_ready(writer)
            asyncio.run(replay_events(writer))
        reader = restored.launch_reader()
        for url in (writer, reader):
            restored.wait_until_ready(url)
        with roost.Client(reader, writer, **restored.settings) as restarted:
            assert list_members(restarted, "opted-out") == [1, 2, 3]
            RECIPES["send_campaign"](restarted, "kept", "restorable", sent.extend, backed_up)
            with pytest.raises((roost.SegmentNotFoundError, roost.VersionExpiredError)):
                RECIPES["send_campaign"](restarted, "lost", "restorable", sent.extend, lost)
    assert sent == list(range(3, 4001))
