#!/usr/bin/env python3
"""Compares warm GETBIT per server CPU second between one reader and Valkey.

Both servers hold the same random bitmap, and one client drives them in
alternation. Needs Linux, and valkey-server on PATH.
"""

import argparse
import contextlib
import http.client
import multiprocessing
import os
import random
import socket
import statistics
import struct
import subprocess
import tempfile
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

ROOST = str(Path(__file__).resolve().parents[2] / "bin" / "roost")
HOST = "127.0.0.1"
KEY = "audience"
CHUNK_BYTES = 8192
CLIENT_COUNT = 4
CONNECTIONS_PER_CLIENT = 12
DISTINCT_REQUEST_COUNT = 1 << 20  # Their cache lines exceed the CPU's caches.
PASS_COUNTS_BY_DEPTH = {128: 12, 16: 4, 1: 1}
SLICE_COUNT = 8  # Alternating often lets both servers see the same machine load.
START_TIMEOUT_SECONDS = 300


@dataclass
class Pipeline:
    requests: bytes
    expected_replies: bytes


@dataclass
class Server:
    pid: int
    port: int

    def get_cpu_seconds(self) -> float:
        """Returns the user and system time of all threads."""
        fields = Path(f"/proc/{self.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def run_server(*command: str) -> Iterator[Server]:
    """Runs command with {port} replaced by a free port, and waits until it listens."""
    with socket.create_server((HOST, 0)) as reservation:
        port = reservation.getsockname()[1]
    arguments = [argument.replace("{port}", str(port)) for argument in command]
    with subprocess.Popen(arguments, stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: is_listening(port), f"{arguments} listens")
            yield Server(process.pid, port)
        finally:
            process.kill()


def is_ready(reader: Server) -> bool:
    with contextlib.closing(http.client.HTTPConnection(HOST, reader.port)) as client:
        client.request("GET", "/readyz")
        return client.getresponse().status == http.HTTPStatus.OK


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(0.1)


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((HOST, port)) == 0


def encode_roaring(bitmap: bytes) -> bytes:
    """Returns portable Roaring. Every chunk must have more than 4,096 members."""
    offsets = range(0, len(bitmap), CHUNK_BYTES)
    header = bytearray(struct.pack("<II", 12346, len(offsets)))
    for key, offset in enumerate(offsets):
        chunk = int.from_bytes(bitmap[offset : offset + CHUNK_BYTES], "little")
        header += struct.pack("<HH", key, chunk.bit_count() - 1)
    for offset in offsets:
        header += struct.pack("<I", 8 + 8 * len(offsets) + offset)
    return bytes(header) + bitmap


def encode_command(*arguments: bytes) -> bytes:
    fields = (b"$%d\r\n%s\r\n" % (len(value), value) for value in arguments)
    return b"*%d\r\n" % len(arguments) + b"".join(fields)


def create_pipelines(bitmap: bytes, ids: Sequence[int], depth: int) -> list[Pipeline]:
    pipelines = []
    for start in range(0, len(ids), depth):
        batch = ids[start : start + depth]
        requests = (encode_command(b"GETBIT", KEY.encode(), b"%d" % i) for i in batch)
        replies = (b":%d\r\n" % (bitmap[i // 8] >> i % 8 & 1) for i in batch)
        pipelines.append(Pipeline(b"".join(requests), b"".join(replies)))
    return pipelines


def send_pipelines(server: Server, pipelines: list[Pipeline]) -> None:
    """Keeps one pipeline in flight on each connection, and verifies every reply."""
    in_flight = deque(
        (socket.create_connection((HOST, server.port)), b"")
        for _ in range(CONNECTIONS_PER_CLIENT)
    )
    for pipeline in pipelines + [Pipeline(b"", b"")] * len(in_flight):
        connection, expected = in_flight.popleft()
        replies = connection.recv(len(expected), socket.MSG_WAITALL)
        if replies != expected:
            raise RuntimeError(f"{server} sent {replies!r}, not {expected!r}")
        connection.sendall(pipeline.requests)
        in_flight.append((connection, pipeline.expected_replies))


def measure_cpu_seconds(server: Server, pipelines: list[Pipeline]) -> float:
    clients = [
        multiprocessing.get_context("fork").Process(
            target=send_pipelines, args=(server, pipelines[index::CLIENT_COUNT])
        )
        for index in range(CLIENT_COUNT)
    ]
    start_seconds = server.get_cpu_seconds()
    for client in clients:
        client.start()
    for client in clients:
        client.join()
        if client.exitcode != 0:
            raise RuntimeError(f"a client exited with code {client.exitcode}")
    return server.get_cpu_seconds() - start_seconds


def compare_servers(reader: Server, valkey: Server, bitmap: bytes) -> None:
    ids = random.Random(2).choices(range(8 * len(bitmap)), k=DISTINCT_REQUEST_COUNT)
    for depth, pass_count in PASS_COUNTS_BY_DEPTH.items():
        pipelines = create_pipelines(bitmap, ids, depth) * pass_count
        request_count = len(ids) * pass_count
        measure_cpu_seconds(reader, pipelines)  # Warms up the JIT compiler.
        slice_length = len(pipelines) // SLICE_COUNT
        ratios = []
        for _ in range(3):
            reader_seconds = valkey_seconds = 0.0
            for start in range(0, len(pipelines), slice_length):
                batch = pipelines[start : start + slice_length]
                reader_seconds += measure_cpu_seconds(reader, batch)
                valkey_seconds += measure_cpu_seconds(valkey, batch)
            reader_rate = request_count / reader_seconds
            valkey_rate = request_count / valkey_seconds
            ratios.append(reader_rate / valkey_rate)
            print(f"depth {depth}: Roost {reader_rate:,.0f}, Valkey {valkey_rate:,.0f}")
        print(f"depth {depth}: median ratio {statistics.median(ratios):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mebibytes", type=int, default=256, choices=[1, 16, 256])
    generator = random.Random(1)
    mebibytes = parser.parse_args().mebibytes
    bitmap = b"".join(generator.randbytes(1 << 20) for _ in range(mebibytes))
    os.environ.update(AWS_ACCESS_KEY_ID="bench", AWS_SECRET_ACCESS_KEY="bench")
    os.environ.update(AWS_REGION="us-east-1", AWS_EC2_METADATA_DISABLED="true")
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        listen = f"--listen={HOST}:{{port}}"
        store = stack.enter_context(
            run_server(ROOST, "store", listen, f"--data-directory={directory}/store")
        )
        location = ["--store=s3://roost", f"--endpoint=http://{HOST}:{store.port}"]
        source = Path(directory, "ids.roaring")
        source.write_bytes(encode_roaring(bitmap))
        subprocess.run([ROOST, "publish", *location, KEY, str(source)], check=True)
        reader = stack.enter_context(
            run_server(ROOST, "reader", listen, *location, "--event-loops=1")
        )
        valkey_options = ["--port", "{port}", "--bind", HOST, "--dir", directory]
        valkey = stack.enter_context(
            run_server("valkey-server", *valkey_options, "--save", "")
        )
        # Valkey numbers the bits of a byte from the most significant one.
        reversed_bits = bytes(int(f"{value:08b}"[::-1], 2) for value in range(256))
        value = bitmap.translate(reversed_bits)
        command = encode_command(b"SET", KEY.encode(), value)
        send_pipelines(valkey, [Pipeline(command, b"+OK\r\n")])
        wait_until(lambda: is_ready(reader), "the reader is ready")
        chunk_starts = range(0, 8 * len(bitmap), 8 * CHUNK_BYTES)
        send_pipelines(reader, create_pipelines(bitmap, chunk_starts, 32))
        compare_servers(reader, valkey, bitmap)


if __name__ == "__main__":
    main()
