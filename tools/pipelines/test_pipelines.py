"""Runs the code blocks of docs/pipelines.md. tools/pipelines/run sets up the environment."""

import json
import os
import random
import re
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest
import roost
from confluent_kafka import OFFSET_END, Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient
from conftest import REPOSITORY, Cluster
from pyspark.errors import PythonException
from pyspark.sql import DataFrameWriter, SparkSession

PAGE = (REPOSITORY / "docs/pipelines.md").read_text(encoding="utf-8")
KAFKA_CODE, *SPARK_CODE = re.findall(r"```python\n(.*?)```", PAGE, re.DOTALL)
RECIPES: dict[str, Any] = {}
exec("\n".join([KAFKA_CODE, *SPARK_CODE]), RECIPES)

PARTITION_COUNT = 4
START_TIME = datetime.now(timezone.utc) - timedelta(hours=1)
CONSUMER_MAIN = """
import sys
consume_consent(roost.Client(**json.loads(sys.argv[1])), json.loads(sys.argv[2]))
"""


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 180
    while not condition():
        assert time.monotonic() < deadline, "the condition did not hold within 180 s"
        time.sleep(0.1)


def list_members(client: roost.Client, segment: str) -> list[int]:
    pages = client.iterate_pages(f"{segment}@latest", page_size=1_000_000)
    return [id for page in pages for id in page.ids]


def format_unsubscribe(id: int, offset: timedelta) -> bytes:
    event_time = (START_TIME + offset).isoformat()
    return json.dumps({"user_id": id, "subscribed": False, "time": event_time}).encode()


@pytest.fixture
def broker(cluster: Cluster, tmp_path: Path) -> Iterator[str]:
    address, controller = find_free_address(), find_free_address()
    settings = tmp_path / "server.properties"
    settings.write_text(f"""
process.roles=broker,controller
node.id=1
listeners=PLAINTEXT://{address},CONTROLLER://{controller}
controller.listener.names=CONTROLLER
controller.quorum.voters=1@{controller}
log.dirs={tmp_path / "log"}
num.partitions={PARTITION_COUNT}
offsets.topic.replication.factor=1
offsets.topic.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
transaction.state.log.num.partitions=1
group.initial.rebalance.delay.ms=0
""")
    java = [
        f"{os.environ['JAVA_HOME']}/bin/java",
        "-Xmx512m",
        "-cp",
        os.environ["KAFKA_CLASS_PATH"],
    ]
    format_options = ["format", "--cluster-id", "roost-recipe-test-0000", "--config", str(settings)]
    subprocess.run([*java, "kafka.tools.StorageTool", *format_options], check=True)
    cluster.launch_command(address, [*java, "kafka.Kafka", str(settings)])
    yield address
    cluster.kill_service(address)


def test_kafka_events_give_the_set_that_their_times_imply_through_kills(
    cluster: Cluster, client: roost.Client, broker: str
) -> None:
    client.publish_ids("opted-out", [], roost.LoadOptions(allow_empty=True))
    client.update_policy("opted-out", event_time=True)
    kafka_settings = {"bootstrap.servers": broker, "session.timeout.ms": 6000, "group.id": "own"}
    producer = Producer({"bootstrap.servers": broker})
    observer = Consumer(kafka_settings)
    generator = random.Random(1)
    winners: dict[int, tuple[int, bool]] = {}

    def produce_events(count: int) -> None:
        for _ in range(count):
            id = generator.randrange(20_000) * 214_748
            second, is_opted_out = generator.randrange(100), generator.random() < 0.6
            winners[id] = max(winners.get(id, (0, False)), (second, is_opted_out))
            event_time = (START_TIME + timedelta(seconds=second)).isoformat()
            value = json.dumps({"user_id": id, "subscribed": not is_opted_out, "time": event_time})
            producer.produce("consent", value, partition=generator.randrange(PARTITION_COUNT))
        assert producer.flush(120) == 0

    def start_consumer(name: str, writer: str) -> str:
        settings = [json.dumps(cluster.settings | {"writers": writer}), json.dumps(kafka_settings)]
        command = [sys.executable, "-c", KAFKA_CODE + CONSUMER_MAIN, *settings]
        return cluster.launch_command(name, command)

    def count_committed() -> int:
        partitions = [TopicPartition("consent", index) for index in range(PARTITION_COUNT)]
        return sum(max(0, end.offset) for end in observer.committed(partitions, timeout=60))

    # This consumer reads events that its killed writer never acknowledges.
    writer = cluster.launch_service("writer", "--token", "publish")
    cluster.wait_until_ready(writer)
    produce_events(20_000)
    first = start_consumer("first", writer)
    wait_until(lambda: count_committed() == 20_000)
    cluster.kill_service(writer)
    produce_events(60_000)
    time.sleep(7)  # Longer than the interval of automatic commits.
    cluster.kill_service(first)
    assert count_committed() == 20_000

    second, third = (start_consumer(name, cluster.settings["writers"]) for name in ("2", "3"))
    wait_until(lambda: count_committed() > 20_000)
    cluster.kill_service(second)
    produce_events(20_000)
    wait_until(lambda: count_committed() == 100_000)
    expected = sorted(id for id, (_, is_opted_out) in winners.items() if is_opted_out)
    assert list_members(client, "opted-out") == expected

    invalid = [b'{"user_id": 7, "subscribed": "no"}', format_unsubscribe(8, timedelta(days=365))]
    for value in (*invalid, format_unsubscribe(9, timedelta())):
        producer.produce("consent", value, partition=0)
    assert producer.flush(120) == 0
    wait_until(lambda: count_committed() == 100_003)
    assert list_members(client, "opted-out") == sorted([*expected, 9])
    assert cluster.processes[third].poll() is None
    observer.assign(
        [TopicPartition("consent.rejected", index, 0) for index in range(PARTITION_COUNT)]
    )
    assert {message.value() for message in observer.consume(2, timeout=60)} == set(invalid)

    # Each transaction has one event and one marker. The second is aborted.
    transactional = Producer({"bootstrap.servers": broker, "transactional.id": "consent"})
    transactional.init_transactions(60)
    for id, end in ((11, transactional.commit_transaction), (12, transactional.abort_transaction)):
        transactional.begin_transaction()
        transactional.produce("consent", format_unsubscribe(id, timedelta()), partition=0)
        assert transactional.flush(120) == 0
        end(60)
    wait_until(lambda: count_committed() == 100_007)
    assert list_members(client, "opted-out") == sorted([*expected, 9, 11])

    # The topic deletes an event that the stopped consumer has not read.
    cluster.kill_service(third)
    producer.produce("consent", format_unsubscribe(10, timedelta()), partition=0)
    assert producer.flush(120) == 0
    admin = AdminClient({"bootstrap.servers": broker})
    for deletion in admin.delete_records([TopicPartition("consent", 0, OFFSET_END)]).values():
        deletion.result(60)
    assert cluster.processes[start_consumer("4", cluster.settings["writers"])].wait(120) != 0
    assert count_committed() == 100_007
    observer.close()


def test_a_rejected_message_fits_the_size_limit() -> None:
    producer = Producer({"test.mock.num.brokers": 1})
    message = Mock(**{"value.return_value": b"x" * 1_020_000, "key.return_value": None})

    RECIPES["store_rejections"](producer, [(message, ValueError("not JSON"))])

    assert "consent.rejected" in producer.list_topics(timeout=60).topics


@pytest.fixture
def spark(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> Iterator[SparkSession]:
    with monkeypatch.context() as patch:
        patch.setenv("JAVA_HOME", os.environ.get("SPARK_JAVA_HOME", os.environ["JAVA_HOME"]))
        session = (
            SparkSession.builder.master("local[2]")
            .config("spark.ui.enabled", False)
            .config("spark.sql.execution.arrow.maxRecordsPerBatch", 25_000)
            .getOrCreate()
        )
    for name, value in cluster.environment.items():
        monkeypatch.setenv(name, value)
    yield session
    session.stop()


def test_spark_writes_a_segment_and_filters_by_one_version(
    cluster: Cluster, client: roost.Client, spark: SparkSession, tmp_path: Path
) -> None:
    users = spark.range(0, 2**32, 4294, numPartitions=4).selectExpr(
        "id AS user_id", "id % 7 AS tier"
    )
    ids = range(0, 2**32, 4294)
    for _ in range(2):
        RECIPES["write_segment"](users.where("tier = 0"), "user_id", "vip", str(tmp_path / "vip"))
    assert list_members(client, "vip") == [id for id in ids if id % 7 == 0]
    assert client.get_segment("vip").version == 1

    def filter_users(frame: Any, keeps_members: bool) -> Any:
        return RECIPES["filter_by_segment"](
            frame, "user_id", "vip", cluster.settings, keeps_members=keeps_members
        )

    members, others = filter_users(users, True), filter_users(users, False)
    with_null = spark.sql("SELECT explode(array(1L, NULL)) AS user_id")
    client.publish_ids("vip", [1])
    assert [row.user_id for row in members.collect()] == [id for id in ids if id % 7 == 0]
    assert dict(others.groupBy("tier").count().collect()) == {
        tier: sum(id % 7 == tier for id in ids) for tier in range(1, 7)
    }
    for invalid in (with_null, spark.sql("SELECT 4294967297L AS user_id")):
        with pytest.raises(PythonException):
            filter_users(invalid, False).collect()
    with pytest.raises(subprocess.CalledProcessError):
        RECIPES["write_segment"](with_null, "user_id", "vip", str(tmp_path / "null"))


def test_a_repeated_spark_run_replaces_the_parts_of_a_failed_job(
    client: roost.Client, spark: SparkSession, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    directory = str(tmp_path / "run-2027-01-10T00:00")
    write_parquet = DataFrameWriter.parquet

    def fail_job(writer: DataFrameWriter, path: str) -> None:
        write_parquet(writer, path)
        raise OSError("the job failed")

    with monkeypatch.context() as patch, pytest.raises(OSError, match="the job failed"):
        patch.setattr(DataFrameWriter, "parquet", fail_job)
        RECIPES["write_segment"](spark.range(3, 9), "id", "retried", directory)
    RECIPES["write_segment"](spark.range(5), "id", "retried", directory)

    assert list_members(client, "retried") == list(range(5))


def test_a_repeated_spark_run_leaves_the_parts_of_a_running_job(
    client: roost.Client, spark: SparkSession, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    directory = f"file://{tmp_path}//run_id=17"
    write_parquet = DataFrameWriter.parquet

    def fail_job(writer: DataFrameWriter, path: str) -> None:
        write_parquet(writer, path)
        next(Path(path.removeprefix("file://")).glob("*.parquet")).unlink()
        raise OSError("the job failed")

    def write_beside_repeat(writer: DataFrameWriter, path: str) -> None:
        write_parquet(writer, path)
        monkeypatch.setattr(DataFrameWriter, "parquet", fail_job)
        with pytest.raises(OSError, match="the job failed"):
            RECIPES["write_segment"](spark.range(8, numPartitions=4), "id", "beside", directory)

    monkeypatch.setattr(DataFrameWriter, "parquet", write_beside_repeat)
    RECIPES["write_segment"](spark.range(8, numPartitions=4), "id", "beside", directory)

    assert list_members(client, "beside") == list(range(8))


def test_a_spark_run_undoes_no_version_that_was_published_during_its_job(
    client: roost.Client, spark: SparkSession, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    client.publish_ids("overtaken", [1])
    write_parquet = DataFrameWriter.parquet

    def write_during_publish(writer: DataFrameWriter, path: str) -> None:
        client.publish_ids("overtaken", [1, 2, 3])
        write_parquet(writer, path)

    monkeypatch.setattr(DataFrameWriter, "parquet", write_during_publish)
    for _ in range(2):
        with pytest.raises(subprocess.CalledProcessError, match="exit status 3"):
            RECIPES["write_segment"](spark.range(2), "id", "overtaken", str(tmp_path / "run"))

    assert list_members(client, "overtaken") == [1, 2, 3]
