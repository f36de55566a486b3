"""A restricted token through real services, the Python client and the command line."""

import subprocess
from pathlib import Path

import pytest
from conftest import Cluster

import roost

TOKEN_FILE = """
peer name=readers read=* admin=*
mail name=mailer read=t42.*,opted-out add=opted-out write=t42.send.*
etl name=etl write=*
"""


def test_limits_a_token_to_its_patterns(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "tokens").write_text(TOKEN_FILE)
    with Cluster(tmp_path) as other:
        other.environment = cluster.environment | {"ROOST_STORE": "s3://rights"}
        reader = other.launch_service("reader", "--memory-limit=512MiB", "--token-file=tokens")
        writer = other.launch_service("writer", "--token-file=tokens")
        other.wait_until_ready(reader)
        other.wait_until_ready(writer)
        with roost.Client(writers=writer, publish_token="etl") as client:
            for segment, ids in {"t42.vip": [1, 2, 3], "t43.vip": [4], "opted-out": [1]}.items():
                client.publish_ids(segment, ids)

        for native in (True, False):
            with roost.Client(
                readers=reader, writers=writer, token="mail", publish_token="mail", native=native
            ) as client:
                client.add_ids("opted-out", [2])
                frozen = client.freeze_query(f"t42.send.{native}", "t42.vip EXCLUDING opted-out")
                assert frozen.cardinality == 1
                assert client.contains(frozen.segment, 3).value
                assert client.get_history("opted-out")[0].token_names == ["mailer"]
                with pytest.raises(roost.PermissionDeniedError, match="'read' on segment 't43"):
                    client.contains("t42.vip OR t43.vip", 1)
                with pytest.raises(roost.PermissionDeniedError, match="'read' on segment 't43"):
                    client.freeze_query("t42.send.copy", "t43.vip")
                with pytest.raises(roost.PermissionDeniedError, match="'write' on segment 'opted"):
                    client.delete_segment("opted-out")

        address = reader.removeprefix("http://")
        for arguments in (["count", "t43.vip"], ["export", "t43.vip"], ["status"]):
            result = subprocess.run(
                ["roost", *arguments, f"--reader={address}", "--token=mail"],
                env=other.environment,
                capture_output=True,
                text=True,
                check=False,
            )
            assert result.returncode == 1
            assert "roost: permission_denied: Token 'mailer' lacks" in result.stderr
