"""Both clients against real services."""

import asyncio
import gzip
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from pathlib import Path

import numpy
import pytest
from conftest import Cluster

import roost


def test_queries_read_the_clients_own_publishes(client: roost.Client) -> None:
    client.publish_ids("a", [1, 2, 2**32 - 1])
    client.publish_ids("1", [2])
    assert client.contains("a", 1)
    client.remove_ids("a", [1])

    assert not client.contains("a", 1)
    assert client.contains("(a@1)AND(a@1 OR 1)", 1)
    assert client.contains_each("a@>=1 excluding 1", [2**32 - 1, 2]) == roost.Result(
        [True, False], {"a": 2, "1": 1}
    )
    assert client.count("a", last_id=5).value == 1
    assert client.explain("a XOR 1", 2).value == roost.Explanation(False, {"a": True, "1": True})
    assert client.warm("a OR 1", seconds=5).value == roost.WarmStatus(1.0, loading=False)
    assert client.get_segment("1") == roost.SegmentVersion("1", 1, 1)
    with pytest.raises(roost.SegmentNotFoundError):
        client.contains("a EXCLUDING misspelt", 7)


def test_memberships_include_the_clients_own_changes(client: roost.Client) -> None:
    for name in ["m.a", "m.b", "m.c", "n"]:
        client.publish_ids(name, [7])
    deadline = time.monotonic() + 60
    while client.list_memberships(7, "m.").value != ["m.a", "m.b", "m.c"]:
        assert time.monotonic() < deadline

    for version in range(2, 12, 2):
        client.remove_ids("m.b", [7], roost.LoadOptions(allow_empty=True))
        expected = roost.Result(["m.a", "m.c"], {"m.a": 1, "m.b": version, "m.c": 1})
        assert client.list_memberships(7, "m.") == expected
        client.add_ids("m.b", [7])
    client.delete_segment("m.a")
    assert client.list_memberships(7, "m.") == roost.Result(["m.b", "m.c"], {"m.b": 11, "m.c": 1})


def test_events_and_exports_are_ordered_by_their_times(client: roost.Client) -> None:
    now = datetime.now(timezone(timedelta(hours=2)))
    earlier = now - timedelta(hours=1)
    client.publish_ids("timed", [], roost.LoadOptions(allow_empty=True))
    assert client.update_policy("timed", event_time=True).event_time

    events = [roost.Event(1, "add", now), roost.Event(2, "remove", now)]
    result = client.publish_events("timed", [*events, roost.Event(1, "remove", earlier)])
    assert (result.version, result.superseded_count) == (2, 1)
    assert client.contains("timed", 1)
    client.publish_ids("timed", [2, 3], roost.LoadOptions(as_of=earlier))
    client.remove_ids("timed", [1], roost.LoadOptions(as_of=earlier))
    assert client.contains_each("timed", [1, 2, 3]).value == [True, False, True]
    history = client.get_id_history("timed", 1, limit=2)
    assert [(entry.action, entry.superseded) for entry in history.entries] == [
        ("remove", True),
        ("replace", False),
    ]
    assert (history.first_version, history.next_version) == (1, 2)
    assert client.get_id_history("timed", 1, max_version=1).entries[0].as_of is None
    with pytest.raises(roost.RoostError, match="with an offset"):
        client.publish_events("timed", [roost.Event(1, "remove", now.replace(tzinfo=None))])


def test_routed_checks_are_exact_and_follow_the_clients_publishes(client: roost.Client) -> None:
    members = numpy.arange(0, 2**32, 100_003)
    client.publish_ids("spread", members)
    client.publish_ids("gone", [0])
    client.delete_segment("gone")
    ids = numpy.random.default_rng(1).permutation(numpy.append(members, members + 1))[:10_000]
    router = client._connections.get_value().driver.dispatcher.router
    deadline = time.monotonic() + 60
    while sum(endpoint.is_usable for endpoint in router.list_endpoints()) < 2:
        assert time.monotonic() < deadline
        client.contains("spread", 0)
    client.publish_ids("excluded", ids[:100])
    expected = (ids % 100_003 == 0) & (numpy.arange(len(ids)) >= 100)

    result = client.contains_array("spread@latest EXCLUDING excluded", ids)
    assert (result.value == expected).all()
    assert result.version_tags == client.count("spread OR excluded", last_id=0).version_tags
    added = client.add_ids("excluded", [100_003])
    assert not client.contains("spread EXCLUDING excluded", 100_003)
    assert client.contains(f"excluded@{added.version}~{added.version_tag}", 100_003)
    with pytest.raises(roost.SegmentNotFoundError):
        client.contains("spread EXCLUDING gone", 0)
    for expression, size in ("spread AND", 1), ("é", 1), ("a OR " * 20_000, 1), ("spread", 10_001):
        with pytest.raises(roost.RoostError, match=r"^invalid_argument"):
            client.contains_each(expression, range(size))


def test_administers_a_segment(client: roost.Client, tmp_path: Path) -> None:
    path = tmp_path / "ids.csv.gz"
    path.write_bytes(gzip.compress(b"name,user\nx,1\ny,2\n"))
    client.publish_file("b", path, roost.LoadOptions(expect_rows=2), format="csv", column="user")
    client.add_ids("b", [3])
    assert client.get_policy("b").update_retention_seconds == 90 * 86400
    policy = client.update_policy(
        "b", max_removed_share=0, update_retention_seconds=3600, expire_after_seconds=7200
    )
    assert policy == client.get_policy("b") == roost.Policy(0, 0, 1, False, 3600, 7200)

    with pytest.raises(roost.ConflictError):
        client.add_ids("b", [4], roost.LoadOptions(base=1))
    with pytest.raises(roost.GuardRefusedError):
        client.roll_back_segment("b", 1)
    override = roost.LoadOptions(override_policy=True)
    assert client.roll_back_segment("b", 1, override).cardinality == 2
    client.delete_segment("b", override)
    assert [entry.cardinality for entry in client.get_history("b")] == [0, 2, 3, 2]
    assert client.get_history("b", limit=1, max_version=3)[0].notes == {
        "rollback_of": "1",
        "override_policy": "true",
    }


def test_no_load_undoes_an_addition_by_default(client: roost.Client) -> None:
    def generate_ids(id: int) -> Iterator[int]:
        client.add_ids("d", [3])
        yield id

    allow_removals = roost.LoadOptions(allow_removals=True)
    client.publish_ids("d", [1, 2])
    with pytest.raises(roost.ConflictError):
        client.publish_ids("d", generate_ids(1), allow_removals)
    with pytest.raises(roost.ConflictError):
        client.remove_ids("d", generate_ids(3))
    with pytest.raises(roost.GuardRefusedError, match="allow_removals"):
        client.publish_ids("d", [1, 2])

    assert client.remove_ids("d", generate_ids(2)) == client.get_segment("d")
    assert client.contains_each("d", [1, 2, 3]).value == [True, False, True]
    assert client.publish_ids("d", [1], allow_removals).cardinality == 1


def test_a_removal_at_a_paused_writer_conflicts_with_a_later_addition(
    client: roost.Client, cluster: Cluster
) -> None:
    client.publish_ids("e", [1, 2])
    writer = cluster.processes[cluster.settings["writers"]]
    with ThreadPoolExecutor() as executor:
        writer.send_signal(signal.SIGSTOP)
        try:
            removal = executor.submit(client.remove_ids, "e", [1])
            command = ["roost", "publish", "e", "--add", "-"]
            subprocess.run(command, input=b"1\n", env=cluster.environment, check=True)
        finally:
            writer.send_signal(signal.SIGCONT)

    assert isinstance(removal.exception(), roost.ConflictError)


def test_another_client_resumes_a_cursor_on_its_versions(
    client: roost.Client, cluster: Cluster, tmp_path: Path
) -> None:
    client.publish_ids("c", range(10))
    first = next(client.iterate_pages("c", last_id=7, page_size=3))
    (tmp_path / "ids").write_text("99\n")

    async def resume_iteration() -> list[int]:
        async with roost.AsyncClient(**cluster.settings) as other:
            await other.publish_file("c", tmp_path / "ids", format="text")
            assert await other.contains("c", 99)
            pages = other.iterate_pages("c", page_size=3, cursor=first.next_cursor)
            return [id async for page in pages for id in page.ids]

    assert first.ids + asyncio.run(resume_iteration()) == list(range(8))


def test_refuses_the_writer_of_another_store(cluster: Cluster, tmp_path: Path) -> None:
    with Cluster(tmp_path) as other:
        other.environment = cluster.environment | {"ROOST_STORE": "s3://other"}
        writer = other.launch_service("writer", "--token", "publish")
        other.wait_until_ready(writer)
        with roost.Client(**dict(cluster.settings, writers=writer, retry_timeout=0)) as client:
            with pytest.raises(roost.SegmentNotFoundError):
                client.count("f")
            with pytest.raises(roost.RoostError, match=r"^store_unavailable: .* is bound to"):
                client.publish_ids("f", [1], roost.LoadOptions(base=0))
        with roost.Client(writers=writer, publish_token="publish") as client:
            assert client.publish_ids("f", [1]).version == 1
