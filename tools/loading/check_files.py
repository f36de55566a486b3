"""Checks that files of other programs load exactly or fail with the cause. Started by `run`."""

import itertools
import json
import os
import random
import subprocess
import unittest
from decimal import Decimal
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

import pyarrow as pa  # type: ignore
import pyarrow.csv  # type: ignore
import pyarrow.parquet as pq  # type: ignore
from pyroaring import BitMap, BitMap64  # type: ignore

SEED = 1
IDS = [0, 65535, 65536, 2**31, 2**32 - 1, 0, *random.Random(SEED).sample(range(2**32), 140_000)]
SMALL_IDS = [value % 10**9 for value in IDS]


def send_request(service: str, method: str, target: str, body: bytes = b"") -> tuple[int, bytes]:
    connection = HTTPConnection(os.environ[f"{service}_URL"].removeprefix("http://"), timeout=120)
    try:
        connection.request(method, target, body)
        response = connection.getresponse()
        return response.status, response.read()
    finally:
        connection.close()


def encode_parquet(values: list[Any], value_type: Any = None, **options: Any) -> bytes:
    return encode_table(pa.table({"id": pa.array(values, value_type)}), **options)


def encode_table(table: Any, **options: Any) -> bytes:
    output = pa.BufferOutputStream()
    pq.write_table(table, output, **options)
    return bytes(output.getvalue())


def encode_csv(table: Any, **options: Any) -> bytes:
    output = pa.BufferOutputStream()
    pa.csv.write_csv(table, output, pa.csv.WriteOptions(**options))
    return bytes(output.getvalue())


def create_valid_files() -> dict[str, tuple[bytes, list[int]]]:
    """Returns the content and the expected ids by file name."""
    files = {}
    types = {
        "int32": (pa.int32(), SMALL_IDS),
        "uint32": (pa.uint32(), IDS),
        "int64": (pa.int64(), IDS),
        "uint64": (pa.uint64(), IDS),
        "uint16": (pa.uint16(), [0, 65535, 40000]),
        "decimal9": (pa.decimal128(9, 0), SMALL_IDS),
        "decimal10": (pa.decimal128(10, 0), IDS),
        "decimal38": (pa.decimal128(38, 0), IDS),
        "decimal9-scale2": (pa.decimal128(9, 2), [0, 7, 9_999_999]),
        "decimal18-scale3": (pa.decimal128(18, 3), IDS[:100]),
        "float": (pa.float32(), [0, 7, 2**24 - 1]),
        "double": (pa.float64(), IDS[:100]),
    }
    layouts: dict[str, dict[str, Any]] = {
        "default": {},
        "plain": {"use_dictionary": False, "compression": "none", "store_decimal_as_integer": True},
        "v2": {"data_page_version": "2.0", "compression": "zstd", "write_page_checksum": True},
        "groups": {"row_group_size": 7001, "compression": "gzip", "write_page_index": True},
        "legacy": {"version": "1.0", "compression": "lz4"},
        "split": {"use_dictionary": False, "column_encoding": "BYTE_STREAM_SPLIT"},
    }
    for name, layout in itertools.product(types, layouts):
        value_type, ids = types[name]
        files[f"{name}-{layout}.parquet"] = encode_parquet(ids, value_type, **layouts[layout]), ids
    for name in ("int32", "uint32", "int64"):
        value_type, ids = types[name]
        delta = {"use_dictionary": False, "column_encoding": "DELTA_BINARY_PACKED"}
        files[f"{name}-delta.parquet"] = encode_parquet(ids, value_type, **delta), ids
    files["string.parquet"] = encode_parquet([str(value) for value in IDS]), IDS
    files["small-pages.parquet"] = encode_parquet(IDS, data_page_size=64, write_batch_size=50), IDS
    files["struct.parquet"] = encode_parquet([{"user": value} for value in IDS]), IDS

    mixed_ids = [*IDS, *range(10**6, 2 * 10**6), *range(3 * 10**6, 4 * 10**6, 3)]
    for optimize in (False, True):
        files[f"runs-{optimize}.roaring"] = (
            BitMap(mixed_ids, optimize=optimize).serialize(),
            mixed_ids,
        )
    table = pa.table({"user_id": IDS})
    files["header.csv"] = encode_csv(table), IDS
    files["quoted.csv"] = encode_csv(table, quoting_style="all_valid"), IDS
    files["lines.txt"] = encode_csv(table, include_header=False), IDS
    for encoding in ("utf-8-sig", "utf-16"):
        text = encode_csv(table).decode().replace("\n", "\r\n")
        files[f"windows-{encoding}.csv"] = text.encode(encoding), IDS
    for name in ("lines.txt", "header.csv", "runs-True.roaring", "int64-default.parquet"):
        content, ids = files[name]
        for codec, extension in (("gzip", "gz"), ("zstd", "zst")):
            files[f"{codec}-{name}.{extension}"] = pa.compress(content, codec, asbytes=True), ids
    return files


class InputFilesTest(unittest.TestCase):
    def assert_segment(self, segment: str, expected: list[int]) -> None:
        status, body = send_request("READER", "GET", f"/v1/export?q={segment}@1&format=roaring")
        self.assertEqual(status, 200, body[:300])
        self.assertEqual(len(BitMap.deserialize(body) ^ BitMap(expected)), 0)

    def assert_refused(self, input_format: str, content: bytes, expected_message: str) -> None:
        with self.subTest(expected_message):
            target = f"/v1/segments/refused?format={input_format}"
            status, body = send_request("WRITER", "PUT", target, content)
            self.assertEqual(status, 400, body)
            self.assertRegex(json.loads(body)["message"], expected_message)

    def test_valid_files_load_exactly(self) -> None:
        files = create_valid_files()
        Path("valid").mkdir()
        for name, (content, _) in files.items():
            Path("valid", name).write_bytes(content)
        command = ["roost", "publish-all", "valid"]
        result = subprocess.run(command, check=False, stdout=subprocess.DEVNULL)
        for name, (_, expected) in files.items():
            with self.subTest(name):
                self.assert_segment(name.split(".")[0], expected)
        self.assertEqual(result.returncode, 0)

    def test_tables_with_several_columns_load_exactly(self) -> None:
        notes = ['a,"b"\n7,8' if value % 2 else None for value in IDS]
        table = pa.table({"note": notes, "user_id": IDS, "day": [value % 5 for value in IDS]})
        pq.write_to_dataset(table, "dataset", partition_cols=["day"])
        Path("dataset/_SUCCESS").touch()
        subprocess.run(["roost", "publish", "dataset", "dataset", "--column=user_id"], check=True)
        self.assert_segment("dataset", IDS)
        for name, content in (
            ("csv", encode_csv(table)),
            ("tsv", encode_csv(table, delimiter="\t")),
            ("parquet", encode_table(table)),
        ):
            self.assert_refused(name, content, "3 columns")
            target = f"/v1/segments/{name}?format={name}&column=user_id"
            status, body = send_request("WRITER", "PUT", target, content)
            self.assertEqual(status, 200, body)
            self.assert_segment(name, IDS)

    def test_invalid_parquet_values_are_refused(self) -> None:
        cases: list[tuple[list[Any], Any, str]] = [
            ([*IDS, None], pa.int64(), f"row {len(IDS) + 1}: the id is null"),
            ([1, None, 2], pa.uint32(), "row 2: the id is null"),
            ([1, None], pa.decimal128(38, 0), "row 2: the id is null"),
            ([None, None], pa.int64(), "row 1: the id is null"),
            ([{"user": 1}, None], None, "row 2: the id is null"),
            ([1, -1], pa.int32(), "row 2: .* got -1"),
            ([1, 2, -5], pa.int64(), "row 3: .* got -5"),
            ([2**32], pa.int64(), "row 1: .* got 4294967296"),
            ([2**64 - 1], pa.uint64(), "row 1: .*18446744073709551615"),
            ([-1], pa.decimal128(9, 0), "row 1: .*'-1'"),
            ([2**64 + 1], pa.decimal128(38, 0), "row 1: .*18446744073709551617"),
            (["1", "u2"], pa.string(), "row 2: .*'u2'"),
            ([Decimal("1.5")], pa.decimal128(9, 1), "row 1: .*'1.5'"),
            ([1.0, 1.5], pa.float64(), "row 2: .*'1.5'"),
            ([1.0, float("nan")], pa.float64(), "row 2: .*'NaN'"),
            ([1.0, None], pa.float64(), "row 2: the id is null"),
            ([2.0**32], pa.float64(), "row 1: .*'4.294967296E9'"),
            ([2.0**24], pa.float32(), "row 1: .* may have been rounded"),
            ([1], pa.date32(), "DATE"),
            ([1], pa.timestamp("ms"), "TIMESTAMP"),
            ([[1, 2]], None, "list of"),
        ]
        for values, value_type, message in cases:
            self.assert_refused("parquet", encode_parquet(values, value_type), message)
        grouped = encode_parquet([*IDS, -1], row_group_size=7001)
        self.assert_refused("parquet", grouped, f"row {len(IDS) + 1}: .* got -1")
        for version in ("1.0", "2.0"):
            paged = encode_parquet(
                [*range(999_000), *[-1] * 1_000_000],
                row_group_size=500_000,
                data_page_size=4096,
                data_page_version=version,
            )
            self.assert_refused("parquet", paged, "row 999001: .* got -1")

    def test_damaged_and_unsupported_files_are_refused(self) -> None:
        content = encode_parquet(IDS, compression="none", write_page_checksum=True)
        damaged = bytearray(content)
        damaged[len(damaged) // 4] ^= 1
        self.assert_refused("parquet", bytes(damaged), "CRC")
        self.assert_refused("parquet", content[:-100], "Parquet")
        self.assert_refused("parquet", encode_parquet(IDS, compression="brotli"), "Brotli")
        self.assert_refused("csv", content, "Parquet; pass format=parquet")
        self.assert_refused("roaring", BitMap(IDS).serialize()[:-1], "Roaring")
        self.assert_refused("roaring", BitMap64(IDS).serialize(), "Roaring")


if __name__ == "__main__":
    print(f"seed {SEED}, pyarrow {pa.__version__}")
    unittest.main()
