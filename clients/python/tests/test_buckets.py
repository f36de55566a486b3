"""Compares BUCKET on every interface with the SQL in docs/querying.md."""

import re
import subprocess

import duckdb
import numpy
import redis
from conftest import REPOSITORY, Cluster

import roost

# The salt equals a segment's name, which must not receive that segment's last-seen version.
EXPRESSION = "bucket AND BUCKET(bucket, 2500, 7499) EXCLUDING bucket (7, 0, 0)"


def test_duckdb_computes_the_same_buckets(client: roost.Client, cluster: Cluster) -> None:
    ids = numpy.concatenate([numpy.arange(500_000), numpy.arange(2**32 - 1, 0, -8500)[500_000::-1]])
    page = (REPOSITORY / "docs/querying.md").read_text(encoding="utf-8")
    database = duckdb.connect().execute(re.findall(r"```sql\n(.*?)```", page, re.DOTALL)[0])
    database.register("users", {"id": ids})
    is_member = database.sql(
        "SELECT roost_bucket('bucket', id) BETWEEN 2500 AND 7499 AND roost_bucket('7', id) > 0 AS m"
        " FROM users"
    ).fetchnumpy()["m"]
    expected = ids[is_member].tolist()
    client.publish_ids("bucket", ids)

    assert client.count(EXPRESSION).value == len(expected)
    pages = client.iterate_pages(EXPRESSION, page_size=200_000)
    assert [id for page in pages for id in page.ids] == expected
    sample, expected_sample = ids[::101].tolist(), is_member[::101].tolist()
    assert client.contains_each(EXPRESSION, sample).value == expected_sample
    for id, member in zip(sample[::500], expected_sample[::500], strict=True):
        assert client.contains(EXPRESSION, id).value == member
        assert client.explain(EXPRESSION, id).value == roost.Explanation(member, {"bucket": True})

    reader = cluster.settings["readers"][0].removeprefix("http://")
    with redis.Redis.from_url(f"redis://:read@{reader}") as resp:
        assert resp.scard(EXPRESSION) == len(expected)
        assert resp.smismember(EXPRESSION, sample) == expected_sample

    client.freeze_query("frozen-by-writer", EXPRESSION)
    command = ["roost", "publish", "frozen-by-reader", "--from-query", EXPRESSION]
    environment = cluster.environment | {"ROOST_READER": reader, "ROOST_TOKEN": "read"}
    subprocess.run(command, env=environment, check=True)
    for frozen in ["frozen-by-writer", "frozen-by-reader"]:
        assert client.count(f"{frozen}@>=1 XOR ({EXPRESSION})").value == 0
