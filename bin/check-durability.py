#!/usr/bin/env python3
"""Publishes through writers while faults are injected, then verifies every acknowledged version.

Run it on a machine that the faults do not affect, against a store of its own. It reads
ROOST_TOKEN and ROOST_PUBLISH_TOKEN, and exits with 1 if a version is lost, wrong or stale.
"""

import argparse
import http.client
import itertools
import json
import os
import random
import sys
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass

FRESHNESS_SECONDS = 2
TIMEOUT_SECONDS = 40
EXPORT_ATTEMPT_COUNT = 10


@dataclass(frozen=True)
class Acknowledgement:
    segment: str
    version: int
    content: bytes
    freshness: Future[str]


def send_request(
    address: str, path: str, body: bytes | None = None, token_variable: str = "ROOST_TOKEN"
) -> bytes | None:
    """Sends a PUT if body is given, or else a GET. Returns None unless the status is 2xx."""
    token = os.environ.get(token_variable, "")
    connection = http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)
    try:
        headers = {"Authorization": f"Bearer {token}"}
        connection.request("PUT" if body else "GET", path, body, headers)
        response = connection.getresponse()
        return response.read() if response.status // 100 == 2 else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def publish_content(writer: str, segment: str, content: bytes) -> bytes | None:
    path = f"/v1/segments/{segment}"
    start = send_request(writer, f"{path}/version", None, "ROOST_PUBLISH_TOKEN")
    if start is None:
        return None
    target = f"{path}?start_version={json.loads(start)['version']}"
    return send_request(writer, target, content, "ROOST_PUBLISH_TOKEN")


def check_freshness(reader: str, segment: str, version: int) -> str:
    time.sleep(FRESHNESS_SECONDS)
    reply = send_request(reader, f"/v1/contains?q={segment}&id=0")
    if reply is None:
        return "probe refused or unanswered"
    if json.loads(reply)["versions"][segment] < version:
        print(f"{reader} replied {reply!r}, expected version {version} or newer")
        return "probe stale"
    return "probe fresh"


def publish_versions(
    options: argparse.Namespace, index: int, probes: ThreadPoolExecutor
) -> list[Acknowledgement]:
    """Publishes random sets. Two publishers share each segment, so that their loads race."""
    generator = random.Random(f"{options.seed}-{index}")
    segment = f"durability-{options.seed}-{index // 2}"
    deadline = time.monotonic() + options.duration
    acknowledgements = []
    while time.monotonic() < deadline:
        ids = sorted(generator.sample(range(1 << 32), generator.randint(1, 2000)))
        content = "".join(f"{member}\n" for member in ids).encode()
        reply = publish_content(generator.choice(options.writer), segment, content)
        if reply is None:
            time.sleep(0.2)
            continue
        version = json.loads(reply)["version"]
        reader = generator.choice(options.reader)
        freshness = probes.submit(check_freshness, reader, segment, version)
        acknowledgements.append(Acknowledgement(segment, version, content, freshness))
    return acknowledgements


def verify_version(readers: list[str], acknowledgement: Acknowledgement) -> str:
    expression = f"{acknowledgement.segment}@{acknowledgement.version}"
    for _ in range(EXPORT_ATTEMPT_COUNT):
        content = send_request(random.choice(readers), f"/v1/export?q={expression}")
        if content == acknowledgement.content:
            return "version intact"
        if content is not None:
            print(f"{expression} differs from the acknowledged content")
            return "version wrong"
        time.sleep(0.5)
    print(f"{expression} is unreadable after {EXPORT_ATTEMPT_COUNT} attempts")
    return "version lost"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--writer", nargs="+", required=True, metavar="HOST:PORT")
    parser.add_argument("--reader", nargs="+", required=True, metavar="HOST:PORT")
    parser.add_argument("--duration", type=int, default=300, metavar="SECONDS")
    parser.add_argument("--publishers", type=int, default=16)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    options = parser.parse_args()
    print(f"seed: {options.seed}", flush=True)
    with ThreadPoolExecutor(512) as probes, ThreadPoolExecutor(options.publishers) as pool:
        batches = pool.map(
            lambda index: publish_versions(options, index, probes),
            range(options.publishers),
        )
        acknowledgements = list(itertools.chain.from_iterable(batches))
        outcomes = Counter(
            pool.map(lambda each: verify_version(options.reader, each), acknowledgements)
        )
        outcomes.update(each.freshness.result() for each in acknowledgements)
    print(f"acknowledged: {len(acknowledgements)}")
    for outcome, count in sorted(outcomes.items()):
        print(f"{outcome}: {count}")
    violations = outcomes.keys() & {"version lost", "version wrong", "probe stale"}
    return 1 if violations or not acknowledgements else 0


if __name__ == "__main__":
    sys.exit(main())
