"""Times whole `roost publish` processes on 8 cores and checks the results. Started by `run`."""

import argparse
import json
import os
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np  # type: ignore
import pyarrow as pa  # type: ignore
import pyarrow.csv  # type: ignore
import pyarrow.parquet as pq  # type: ignore
from pyroaring import BitMap  # type: ignore

SEED = 1
CORE_COUNT = 8
# After a build, `roost dev` creates the start-up cache in the background.
AOT_TRAINING_SECONDS = 15
BATCH_SIZE = 1 << 20
DEFAULT_SIZES = {"roaring": 2 * 10**9, "text": 2 * 10**8, "parquet": 2 * 10**8, "segments": 40_000}


def generate_shuffled_ids(start: int, end: int) -> Any:
    """Maps the indexes start..end-1 to distinct ids with a bijective hash."""
    ids = np.arange(start, end, dtype=np.uint32)
    for multiplier in (0x7FEB352D, 0x846CA68B):
        ids = (ids ^ (ids >> 16)) * np.uint32(multiplier)
    return (ids ^ (ids >> 16)).astype(np.int64)


def generate_tables(id_count: int) -> Iterator[Any]:
    for start in range(0, id_count, BATCH_SIZE):
        yield pa.table({"id": generate_shuffled_ids(start, min(start + BATCH_SIZE, id_count))})


def write_roaring(path: Path, id_count: int, seed: int = SEED) -> BitMap:
    """Repeats a random pattern over the whole id range."""
    block_count = 2**32 // BATCH_SIZE
    values = np.random.default_rng(seed).permutation(BATCH_SIZE).tolist()
    ids_per_block, remainder = divmod(id_count, block_count)
    pattern = BitMap(values[:ids_per_block])
    bitmap = BitMap(values[: ids_per_block + remainder])
    for index in range(1, block_count):
        bitmap |= pattern.shift(index * BATCH_SIZE)
    path.write_bytes(bitmap.serialize())
    return bitmap


def write_input(scenario: str, path: Path, size: int) -> dict[str, int]:
    """Writes the scenario's input and returns the expected cardinality by segment."""
    if scenario == "segments":
        path.mkdir()
        counts = {f"s{index}": 100 + index % 1900 for index in range(size)}
        for index, (segment, count) in enumerate(counts.items()):
            ids = generate_shuffled_ids(index * 2000, index * 2000 + count)
            (path / f"{segment}.txt").write_text("\n".join(map(str, ids.tolist())))
        return counts
    if scenario == "roaring":
        write_roaring(path, size)
        return {"large": size}
    schema = pa.schema({"id": pa.int64()})
    text_options = pa.csv.WriteOptions(include_header=False, batch_size=BATCH_SIZE)
    with (
        pq.ParquetWriter(path, schema)
        if scenario == "parquet"
        else pa.csv.CSVWriter(str(path), schema, write_options=text_options)
    ) as writer:
        for table in generate_tables(size):
            writer.write_table(table)
    return {"large": size}


def time_command(arguments: list[str], expected: dict[str, int], row_count: int) -> None:
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-CORE_COUNT:]))
    start = time.monotonic()
    with open("results.jsonl", "w") as output:
        command = ["taskset", "-c", cores, "roost", *arguments, "--json"]
        process = subprocess.Popen(command, stdout=output)
        _, status, usage = os.wait4(process.pid, 0)
    seconds = time.monotonic() - start
    results = [json.loads(line) for line in Path("results.jsonl").read_text().splitlines()]
    assert status == 0, f"wait status {status}"
    assert {result["segment"]: result["cardinality"] for result in results} == expected
    segment, version = results[-1]["segment"], results[-1]["version"]
    count = int(subprocess.check_output(["roost", "count", f"{segment}@{version}"]))
    assert count == expected[segment], f"a reader counts {count} ids"
    print(
        f"{seconds:.2f} s, {row_count / seconds / 1e6:.1f} million rows/s,"
        f" {usage.ru_utime:.1f} s user, {usage.ru_stime:.1f} s system,"
        f" peak RSS {usage.ru_maxrss >> 10} MiB, load average {os.getloadavg()[0]:.0f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=DEFAULT_SIZES)
    parser.add_argument("--size", type=int, help="the number of ids, or of segments")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--copies", type=int, default=1, help="how often to pass the input file")
    options = parser.parse_args()
    size = options.size or DEFAULT_SIZES[options.scenario]
    # A child process inherits its parent's peak RSS, so the input is generated in another process.
    with ProcessPoolExecutor(1) as executor:
        expected = executor.submit(write_input, options.scenario, Path("input"), size).result()
    time.sleep(AOT_TRAINING_SECONDS)
    print(f"{options.scenario}: size {size}, seed {SEED}")
    for _ in range(options.runs):
        if options.scenario == "segments":
            time_command(["publish-all", "input"], expected, sum(expected.values()))
        else:
            arguments = ["publish", "large", "--format", options.scenario]
            time_command(arguments + ["input"] * options.copies, expected, size * options.copies)


if __name__ == "__main__":
    main()
