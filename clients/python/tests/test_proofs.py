"""More last-seen versions than fit into a request, against real servers."""

import asyncio
from collections.abc import Callable
from dataclasses import replace

import pytest
from conftest import Cluster

import roost
from roost._versions import SavedVersion, needs_proofs

LOST_TAG = "0123456789abcdef"
QUERIES: dict[str, Callable[[roost.Client, str], object]] = {
    "contains": lambda client, name: client.contains(name, 1).value,
    "latest": lambda client, name: client.contains_each(f"{name}@latest", [1]).value == [True],
    "count": lambda client, name: client.count(name).value,
    "pages": lambda client, name: len(list(client.iterate_pages(name, page_size=200))) > 1,
    "freeze": lambda client, name: client.freeze_query("proof-copy", name).cardinality,
}


@pytest.fixture(scope="module")
def published(cluster: Cluster) -> list[roost.SegmentVersion]:
    """More versions of one segment than a server accepts in an expression."""
    with roost.Client(**cluster.settings) as client:
        first = client.publish_ids("proofs", [0])
        return [first, *(client.add_ids("proofs", [id]) for id in range(1, 270))]


def record_versions(client: roost.Client, versions: list[roost.SegmentVersion]) -> None:
    for saved in versions:
        client.last_seen.record_versions(
            {saved.segment: saved.version}, {saved.segment: saved.version_tag}
        )


def count_minimums(client: roost.Client) -> int:
    return len(client.last_seen.get_minimums("proofs")["proofs"])


@pytest.mark.parametrize("query", QUERIES)
def test_any_number_of_recorded_versions_is_proven(
    client: roost.Client, published: list[roost.SegmentVersion], query: str
) -> None:
    record_versions(client, published)

    assert QUERIES[query](client, "proofs")
    assert count_minimums(client) == 1


@pytest.mark.parametrize("query", QUERIES)
@pytest.mark.parametrize("lost_index", [0, 100])
def test_one_lost_version_among_many_fails_every_query(
    client: roost.Client, published: list[roost.SegmentVersion], query: str, lost_index: int
) -> None:
    record_versions(client, [*published, replace(published[lost_index], version_tag=LOST_TAG)])

    for _ in range(2):
        with pytest.raises(roost.VersionExpiredError):
            QUERIES[query](client, "proofs")


@pytest.mark.parametrize("has_lost_version", [False, True])
def test_a_client_that_only_publishes_keeps_few_versions_and_every_loss(
    client: roost.Client,
    published: list[roost.SegmentVersion],
    monkeypatch: pytest.MonkeyPatch,
    has_lost_version: bool,
) -> None:
    monkeypatch.setattr("roost._versions.PROOF_VERSION_COUNT", 8)
    monkeypatch.setattr("roost._versions._BACKLOG_VERSION_COUNT", 4)
    if has_lost_version:
        record_versions(client, [replace(published[1], version_tag=LOST_TAG)])

    for id in range(30):
        client.add_ids("proofs", [1000 + id])
        assert count_minimums(client) <= 13

    if has_lost_version:
        with pytest.raises(roost.VersionExpiredError):
            client.contains("proofs", 1)
    else:
        assert client.contains("proofs", 1029)


def test_minimums_make_no_valid_expression_too_long(client: roost.Client, cluster: Cluster) -> None:
    names = [f"wide{index:03}".ljust(127, ":") for index in range(256)]

    async def publish_versions() -> list[roost.SegmentVersion]:
        async with roost.AsyncClient(**cluster.settings) as publisher:
            versions = []
            for start in range(0, len(names), 16):
                loads = (publisher.publish_ids(name, [1, 2]) for name in names[start : start + 16])
                versions += await asyncio.gather(*loads)
            return versions

    record_versions(client, asyncio.run(publish_versions()))
    for _ in range(4):
        client.add_ids(names[0], [2])
    for expression in (" OR ".join(names).ljust(65_535, "\n"), " OR ".join([names[0]] * 256)):
        assert client.count(expression).value == 2
        assert [page.ids for page in client.iterate_pages(expression, page_size=1)][:2] == [
            [1],
            [2],
        ]
        assert client.contains(expression, 1)


def test_a_freeze_records_the_versions_that_it_has_read(
    client: roost.Client, cluster: Cluster
) -> None:
    with roost.Client(**cluster.settings) as publisher:
        publisher.publish_ids("operand", [1])
        publisher.publish_ids("operand", [2])

    client.freeze_query("frozen-operand", "operand")

    assert client.last_seen.get_versions("operand") == {"operand": 2}


@pytest.mark.parametrize(("version_count", "expected"), [(2, False), (3, True)])
def test_two_versions_of_each_of_many_segments_need_no_proof(
    version_count: int, expected: bool
) -> None:
    versions = [SavedVersion(number + 1, LOST_TAG) for number in range(version_count)]
    minimums = {f"list-{index}": versions for index in range(40)}

    assert needs_proofs(" OR ".join(minimums), minimums) == expected
