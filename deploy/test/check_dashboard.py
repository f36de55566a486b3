"""Requires a number from each query of docs/dashboard.json, given `roost dev`'s output."""

import json
import math
import re
import socket
import subprocess
import sys
import time
from contextlib import suppress
from itertools import takewhile
from pathlib import Path
from urllib.parse import urlencode
from urllib.request import Request, urlopen

TIMEOUT_SECONDS = 90


def send_traffic(reader: str, writer: str, load_number: int) -> None:
    """Publishes a segment, checks an id in it, and sends a request that fails."""
    segment = f"s{load_number}"
    for request in [
        Request(f"http://{writer}/v1/segments/{segment}?format=text&base=0", b"1\n", method="PUT"),
        Request(f"http://{reader}/v1/contains?id=1&q={segment}@1"),
        Request(f"http://{reader}/v1/contains?id=1&q=missing"),
    ]:
        with suppress(OSError):
            urlopen(request).close()


def has_number(prometheus: str, query: str) -> bool:
    parameters = urlencode({"query": query.replace("$__rate_interval", "1m")})
    with suppress(OSError), urlopen(f"http://{prometheus}/api/v1/query?{parameters}") as response:
        series = json.load(response)["data"]["result"]
        return any(math.isfinite(float(entry["value"][1])) for entry in series)
    return False


def check_dashboard(directory: Path) -> None:
    summary = "".join(takewhile(lambda line: not line.startswith("Ready"), sys.stdin))
    addresses = dict(re.findall(r"^(reader|writer)\S* +http://(\S+)", summary, re.MULTILINE))
    reader, writer = addresses["reader"], addresses["writer"]
    deadline = time.monotonic() + TIMEOUT_SECONDS
    job = {"job_name": "roost", "static_configs": [{"targets": [reader, writer]}]}
    configuration = {"global": {"scrape_interval": "1s"}, "scrape_configs": [job]}
    (directory / "prometheus.yml").write_text(json.dumps(configuration))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    panels = json.loads(Path("docs/dashboard.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    command = ["prometheus", "--config.file=prometheus.yml", f"--web.listen-address={address}"]
    with subprocess.Popen([*command, "--log.level=error"], cwd=directory) as prometheus:
        try:
            while queries and time.monotonic() < deadline:
                send_traffic(reader, writer, time.monotonic_ns())
                queries = [query for query in queries if not has_number(address, query)]
                time.sleep(0.5)
        finally:
            prometheus.kill()
    assert not queries, f"these queries failed or gave no number in {TIMEOUT_SECONDS} s: {queries}"


if __name__ == "__main__":
    check_dashboard(Path(sys.argv[1]))
