"""Times whole `roost publish` processes on 8 cores and checks the results. Started by `run`."""

import argparse
import json
import os
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise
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
DEFAULT_SIZES = {
    "roaring": 2 * 10**9,
    "text": 2 * 10**8,
    "csv": 5 * 10**7,
    "parquet": 2 * 10**8,
    "segments": 40_000,
}


def generate_shuffled_ids(start: int, end: int) -> Any:
    """Maps the indexes start..end-1 to distinct ids with a bijective hash."""
    ids = np.arange(start, end, dtype=np.uint32)
    for multiplier in (0x7FEB352D, 0x846CA68B):
        ids = (ids ^ (ids >> 16)) * np.uint32(multiplier)
    return (ids ^ (ids >> 16)).astype(np.int64)


def generate_table(scenario: str, start: int, end: int) -> Any:
    ids = generate_shuffled_ids(start, end)
    if scenario != "csv":
        return pa.table({"id": ids})
    cities = pa.array(["Berlin", "Lyon", "Portland, OR"]).take(ids % 3)
    return pa.table({"city": cities, "id": ids, "score": ids % 1000})


def write_part(scenario: str, path: Path, start: int, end: int, codec: str | None) -> None:
    """Writes the rows start..end-1 as text, CSV or Parquet."""
    schema = generate_table(scenario, 0, 1).schema
    text_options = pa.csv.WriteOptions(include_header=scenario == "csv", batch_size=BATCH_SIZE)
    with (
        pa.output_stream(str(path), compression=codec) as output,
        pq.ParquetWriter(output, schema)
        if scenario == "parquet"
        else pa.csv.CSVWriter(output, schema, write_options=text_options) as writer,
    ):
        for index in range(start, end, BATCH_SIZE):
            writer.write_table(generate_table(scenario, index, min(index + BATCH_SIZE, end)))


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


def write_input(options: argparse.Namespace, path: Path, size: int) -> dict[str, int]:
    """Writes the scenario's input and returns the expected cardinality by segment."""
    path.mkdir()
    if options.scenario == "segments":
        counts = {f"s{index}": 100 + index % 1900 for index in range(size)}
        for index, (segment, count) in enumerate(counts.items()):
            ids = generate_shuffled_ids(index * 2000, index * 2000 + count)
            (path / f"{segment}.txt").write_text("\n".join(map(str, ids.tolist())))
        return counts
    if options.scenario == "roaring":
        write_roaring(path / "part-0", size)
        return {"large": size}
    bounds = [size * index // options.parts for index in range(options.parts + 1)]
    with ProcessPoolExecutor(CORE_COUNT) as executor:
        futures = [
            executor.submit(
                write_part, options.scenario, path / f"part-{start}", start, end, options.codec
            )
            for start, end in pairwise(bounds)
        ]
        for future in futures:
            future.result()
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
    parser.add_argument("--parts", type=int, default=1, help="the number of input files")
    parser.add_argument("--codec", choices=["gzip", "zstd"], help="compresses each input file")
    options = parser.parse_args()
    if options.scenario in ("roaring", "segments") and (options.parts != 1 or options.codec):
        parser.error(f"--parts and --codec do not apply to {options.scenario}")
    size = options.size or DEFAULT_SIZES[options.scenario]
    # A child process inherits its parent's peak RSS, so the input is generated in another process.
    with ProcessPoolExecutor(1) as executor:
        expected = executor.submit(write_input, options, Path("input"), size).result()
    time.sleep(AOT_TRAINING_SECONDS)
    print(f"{options.scenario}: size {size}, seed {SEED}")
    for _ in range(options.runs):
        if options.scenario == "segments":
            time_command(["publish-all", "input"], expected, sum(expected.values()))
        else:
            arguments = ["publish", "large", "--format", options.scenario]
            arguments += ["--column", "id"] if options.scenario == "csv" else []
            time_command(arguments + ["input"] * options.copies, expected, size * options.copies)


if __name__ == "__main__":
    main()
