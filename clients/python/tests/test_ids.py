"""The values that are accepted as ids."""

from array import array
from collections import Counter
from typing import Any, cast

import numpy
import pandas
import pytest
from mock_servers import PUBLISHED, MockServers


@pytest.mark.parametrize(
    "ids",
    [
        [-1],
        [2**32],
        [1.5],
        numpy.array([-1], numpy.int32),
        numpy.array([2**32]),
        numpy.array([1.0]),
        cast(Any, numpy.ma).array([11, 22], mask=[False, True]),
        [1, True],
        "",
        b"11",
        memoryview(b"11"),
        numpy.frombuffer(b"11", numpy.uint8),
        numpy.array([11, 22]) > 11,
        list(numpy.array([11, 22]) > 11),
        pandas.DataFrame([11, 22]),
        pandas.Series([True, False], dtype="boolean"),
        pandas.Series([11, None], dtype="Int64"),
        pandas.Series([11, 22]).to_dict(),
        Counter([11, 22]),
    ],
)
def test_invalid_or_ambiguous_ids_are_not_sent(servers: MockServers, ids: Any) -> None:
    client = servers.create_client()
    for method in (client.publish_ids, client.add_ids, client.remove_ids, client.contains_each):
        with pytest.raises((TypeError, ValueError)):
            method("a", ids)
    assert not servers.requests


def test_an_invalid_segment_name_is_not_sent(servers: MockServers) -> None:
    client = servers.create_client()
    with pytest.raises(ValueError):
        client.add_ids("a/../b", [1])
    with pytest.raises(ValueError):
        client.get_segment("a OR b")


def test_accepts_one_column_of_integers(servers: MockServers) -> None:
    columns: list[Any] = [
        pandas.DataFrame([11, 22])[0],
        pandas.Index([11, 22]),
        numpy.array([11, 22], numpy.uint32),
        memoryview(array("I", [11, 22])),
        {11: "x", 22: "y"}.keys(),
    ]
    client = servers.create_client(*[PUBLISHED] * len(columns))
    for column in columns:
        client.publish_ids("a", column)

    assert [request.content for request in servers.requests] == [b"11\n22\n"] * len(columns)
