"""Names and options reach the server as the caller meant them, or are refused."""

import enum
from datetime import datetime, timezone

import httpx
import pytest
from mock_servers import PUBLISHED, MockServers

import roost


class Name(str, enum.Enum):
    SEGMENT = "enum-segment"
    PREFIX = "enum-"
    LOAD_ID = "enum-load"

    def __format__(self, format_spec: str) -> str:
        return str(self)  # The default since Python 3.11.


def test_an_enum_names_its_value(client: roost.Client) -> None:
    options = roost.LoadOptions(load_id=Name.LOAD_ID, source=Name.PREFIX)
    published = client.publish_ids(Name.SEGMENT, [1], options)
    client.add_ids(Name.SEGMENT, [7])
    client.update_policy(Name.SEGMENT, max_removed_share=0)

    assert published.segment == f"{client.get_segment(Name.SEGMENT).segment}" == "enum-segment"
    assert client.contains(Name.SEGMENT, 7)
    assert client.get_policy("enum-segment").max_removed_share == 0
    first = client.get_history("enum-segment")[-1]
    assert (first.load_id, first.source) == ("enum-load", "enum-")
    assert client.cancel_load(Name.SEGMENT, Name.LOAD_ID) == published


def test_an_enum_prefix_is_its_value(servers: MockServers) -> None:
    page: dict[str, object] = {
        "segments": [],
        "versions": {},
        "version_tags": {},
        "next_cursor": None,
    }

    servers.create_client(httpx.Response(200, json=page)).list_memberships(1, Name.PREFIX)

    assert servers.requests[0].parameters["prefix"] == "enum-"


@pytest.mark.parametrize("text", ["2027-01-09T08%3A00", "100%", "a b+c&d=e;f#g?h/é"])
def test_a_parameter_is_decoded_as_its_text(servers: MockServers, text: str) -> None:
    """The first case fails with the encoding of httpx 0.27.0."""
    options = roost.LoadOptions(load_id=text, source=text)

    servers.create_client(PUBLISHED).add_ids("a", [1], options)

    parameters = servers.requests[0].parameters
    assert (parameters["load_id"], parameters["source"]) == (text, text)


def test_a_rollback_and_a_deletion_take_shared_options(client: roost.Client) -> None:
    options = roost.LoadOptions(allow_empty=True, allow_removals=True)
    client.publish_ids("shared-options", [], options)
    client.publish_ids("shared-options", [1], options)

    assert client.roll_back_segment("shared-options", 1, options).cardinality == 0
    assert client.delete_segment("shared-options", options).version == 4


@pytest.mark.parametrize(
    "options",
    [roost.LoadOptions(expect_rows=0), roost.LoadOptions(as_of=datetime.now(timezone.utc))],
)
def test_a_rollback_and_a_deletion_refuse_an_input_option(options: roost.LoadOptions) -> None:
    with roost.Client(writers="http://127.0.0.1:1") as client:
        with pytest.raises(ValueError, match="roll_back_segment has no input"):
            client.roll_back_segment("a", 1, options)
        with pytest.raises(ValueError, match="delete_segment has no input"):
            client.delete_segment("a", options)


def test_an_id_history_sets_the_last_seen_version(servers: MockServers) -> None:
    fields = {"published_at": "", "as_of": None, "superseded": False, "token_name": None}
    history = [
        {"version": version, "action": action, "load_id": "", "source": "", **fields}
        for version, action in [(5, "unknown"), (4, "add"), (1, "replace")]
    ]
    body = {"history": history, "first_version": 1, "next_cursor": None}
    body |= {"version": 6, "version_tag": "0123456789abcdef"}
    client = servers.create_client(httpx.Response(200, json=body))

    client.get_id_history("a", 7)

    assert client.last_seen.get_minimums("a") == {"a": [(6, "0123456789abcdef")]}
