"""Checks the published figures of RoaringBitmap's public test data. Started by `run`.

The argument is the absolute path of a directory with bitmapwithruns.bin and bitmapwithoutruns.bin
(RoaringFormatSpec), and census1881.zip and wikileaks-noquotes.zip (real-roaring-datasets).
"""

import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from zipfile import ZipFile

from pyroaring import BitMap  # type: ignore

from check_files import send_request

SET_COUNT = 200
SPECIFICATION_IDS = [
    *range(0, 100_000, 1000),
    *range(300_000, 600_000, 3),
    *range(700_000, 800_000),
]
# The sums of the cardinalities, and of AND, OR and EXCLUDING over consecutive sets.
EXPECTED_SUMS = {
    "census1881": [1_003_861, 23, 2_007_688, 1_003_833],
    "wikileaks-noquotes": [275_355, 180, 545_366, 275_078],
}


def run_roost(*arguments: str) -> bytes:
    return subprocess.check_output(["roost", *arguments])


def count_ids(query: str) -> int:
    status, body = send_request("READER", "GET", f"/v1/count?q={query}")
    assert status == 200, body
    return int(json.loads(body)["count"])


def check_bitmap(path: Path) -> None:
    run_roost("publish", path.stem, str(path), "--format=roaring")
    query = f"{path.stem}@1"
    assert int(run_roost("count", query)) == len(SPECIFICATION_IDS)
    assert list(map(int, run_roost("export", query).split())) == SPECIFICATION_IDS
    exported = BitMap.deserialize(run_roost("export", query, "--format=roaring"))
    assert list(exported) == SPECIFICATION_IDS
    print(f"{path.name}: {len(exported)} ids, exact")


def check_archive(path: Path) -> None:
    Path(path.stem).mkdir()
    names = [f"{path.stem}-{index}" for index in range(SET_COUNT)]
    with ZipFile(path) as archive:
        for entry in archive.namelist():
            name = names[int(re.findall(r"\d+", entry)[-1])]
            Path(path.stem, f"{name}.txt").write_bytes(archive.read(entry).replace(b",", b"\n"))
    run_roost("publish-all", path.stem)
    query_lists = [[f"{name}@1" for name in names]] + [
        [f"{names[index]}@1+{operator}+{names[index + 1]}@1" for index in range(SET_COUNT - 1)]
        for operator in ("AND", "OR", "EXCLUDING")
    ]
    with ThreadPoolExecutor(2) as executor:
        sums = [sum(executor.map(count_ids, queries)) for queries in query_lists]
    assert sums == EXPECTED_SUMS[path.stem], sums
    print(f"{path.name}: sums {sums}, exact")


if __name__ == "__main__":
    for stem in ("bitmapwithruns", "bitmapwithoutruns"):
        check_bitmap(Path(sys.argv[1], f"{stem}.bin"))
    for stem in EXPECTED_SUMS:
        check_archive(Path(sys.argv[1], f"{stem}.zip"))
