"""Compares a count over 2 billion ids on 512 MiB readers with pyroaring's. Started by `run`."""

import subprocess
from pathlib import Path

from benchmark import write_roaring

SIZES = {"high-value": 2 * 10**9, "eu-residents": 450 * 10**6, "opted-out": 100 * 10**6}
QUERY = "high-value@>=1 AND eu-residents@>=1 EXCLUDING opted-out@>=1"

if __name__ == "__main__":
    bitmaps = []
    for seed, (segment, size) in enumerate(SIZES.items()):
        bitmaps.append(write_roaring(Path("ids.roaring"), size, seed))
        subprocess.run(["roost", "publish", segment, "ids.roaring"], check=True)
    expected = len((bitmaps[0] & bitmaps[1]) - bitmaps[2])
    actual = int(subprocess.check_output(["roost", "count", QUERY]))
    assert actual == expected, f"counted {actual}, expected {expected}"
    print(f"{QUERY}: {actual}, exact")
