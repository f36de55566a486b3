"""Compare the client with redis-py on the same three sets, and verify every answer.

    pip install ./clients/python numpy redis
    bin/roost dev --readers 3 &
    valkey-server --save '' &
    python clients/python/benchmark.py

It replaces three segments and keys whose names start with `benchmark.`.
"""

import argparse
import asyncio
import itertools
import os
import statistics
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import numpy
import redis

import roost

DENSITIES = {"benchmark.audience": 0.02, "benchmark.region": 0.4, "benchmark.opted-out": 0.02}
EXPRESSION = "{} AND {} EXCLUDING {}".format(*DENSITIES)
SAMPLE_COUNT = 200_000
BATCH_SIZE = 1000

Requests = Iterator[tuple[Any, Any]]
"""An id or a batch, and its expected answer."""
Runner = Callable[[Requests, float], int]
"""Sends requests until a time of `perf_counter`, and returns their number."""


def load_sets(client: roost.Client, valkey: redis.Redis, id_count: int) -> tuple[Any, Any]:
    """Return shuffled members of the audience, and their answers."""
    generator = numpy.random.default_rng(1)
    sets = [generator.random(id_count, numpy.float32) < density for density in DENSITIES.values()]
    for name, members in zip(DENSITIES, sets, strict=True):
        client.publish_ids(name, numpy.flatnonzero(members))
        valkey.set(name, numpy.packbits(members).tobytes())
    ids = generator.choice(numpy.flatnonzero(sets[0]), SAMPLE_COUNT)
    return ids, sets[1][ids] & ~sets[2][ids]


def verify_answer(answer: Any, expected: Any) -> None:
    is_equal = answer == expected
    if not (is_equal if isinstance(is_equal, bool) else is_equal.all()):
        raise AssertionError(f"expected {expected}, got {answer}")


def run_blocking(check: Callable[[Any], Any], requests: Requests, end_time: float) -> int:
    count = 0
    while time.perf_counter() < end_time:
        ids, expected = next(requests)
        verify_answer(check(ids), expected)
        count += 1
    return count


def run_threads(runner: Runner, thread_count: int, requests: Requests, end_time: float) -> int:
    with ThreadPoolExecutor(thread_count) as executor:
        return sum(executor.map(lambda _: runner(requests, end_time), range(thread_count)))


def run_tasks(check: Any, task_count: int, requests: Requests, end_time: float) -> int:
    async def run_task() -> int:
        count = 0
        while time.perf_counter() < end_time:
            ids, expected = next(requests)
            verify_answer((await check(EXPRESSION, ids)).value, expected)
            count += 1
        return count

    async def run_all_tasks() -> int:
        return sum(await asyncio.gather(*(run_task() for _ in range(task_count))))

    return asyncio.get_event_loop().run_until_complete(run_all_tasks())


def check_with_getbit(valkey: redis.Redis, id: int) -> bool:
    pipeline = valkey.pipeline(transaction=False)
    for name in DENSITIES:
        pipeline.getbit(name, id)
    audience, region, opted_out = pipeline.execute()
    return bool(audience & region & ~opted_out)


def check_with_bitfield(valkey: redis.Redis, ids: list[int]) -> list[bool]:
    arguments = [argument for id in ids for argument in (b"GET", b"u1", id)]
    pipeline: Any = valkey.pipeline(transaction=False)
    for name in DENSITIES:
        pipeline.execute_command("BITFIELD_RO", name, *arguments)
    rows = zip(*pipeline.execute(), strict=True)
    return [bool(audience & region & ~opted_out) for audience, region, opted_out in rows]


def create_cases(
    settings: dict[str, Any], valkey: redis.Redis, ids: Any, answers: Any
) -> dict[str, tuple[Runner, list[tuple[Any, Any]]]]:
    client, async_client = roost.Client(**settings), roost.AsyncClient(**settings)
    http_client = roost.Client(**settings, native=False)
    singles = list(zip(ids.tolist(), answers.tolist(), strict=True))
    arrays = list(zip(ids.reshape(-1, BATCH_SIZE), answers.reshape(-1, BATCH_SIZE), strict=True))
    lists = [(batch.tolist(), expected.tolist()) for batch, expected in arrays]

    def bind_method(method: Any) -> Runner:
        return partial(run_blocking, lambda ids: method(EXPRESSION, ids).value)

    return {
        "redis-py, one GETBIT": (
            partial(run_blocking, partial(valkey.getbit, next(iter(DENSITIES)))),
            [(id, 1) for id, _ in singles],
        ),
        "redis-py, three GETBITs": (
            partial(run_blocking, partial(check_with_getbit, valkey)),
            singles,
        ),
        "contains": (bind_method(client.contains), singles),
        "contains, HTTP": (bind_method(http_client.contains), singles),
        "contains, 16 threads": (partial(run_threads, bind_method(client.contains), 16), singles),
        "contains, 1 task": (partial(run_tasks, async_client.contains, 1), singles),
        "contains, 1,000 tasks": (partial(run_tasks, async_client.contains, 1000), singles),
        "redis-py, three BITFIELD_ROs": (
            partial(run_blocking, partial(check_with_bitfield, valkey)),
            lists,
        ),
        "contains_each": (bind_method(client.contains_each), lists),
        "contains_each, HTTP": (bind_method(http_client.contains_each), lists),
        "contains_array": (bind_method(client.contains_array), arrays),
        "contains_array, 4 tasks": (partial(run_tasks, async_client.contains_array, 4), arrays),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--reader", default="http://127.0.0.1:7400")
    parser.add_argument("--writer", default="http://127.0.0.1:7399")
    parser.add_argument("--valkey", default="redis://127.0.0.1:6379")
    parser.add_argument(
        "--id-count", type=int, default=100_000_000, help="the size of the id space"
    )
    parser.add_argument("--seconds", type=float, default=3, help="for each case and round")
    parser.add_argument("--rounds", type=int, default=3, help="after one round of warm-up")
    arguments = parser.parse_args()
    token = os.environ.get("ROOST_TOKEN")
    settings: dict[str, Any] = {"readers": arguments.reader, "token": token}
    valkey = redis.Redis.from_url(arguments.valkey)
    with roost.Client(writers=arguments.writer, publish_token=token) as publisher:
        ids, answers = load_sets(publisher, valkey, arguments.id_count)
    asyncio.set_event_loop(asyncio.new_event_loop())
    cases = create_cases(settings | {"retry_timeout": 120}, valkey, ids, answers)

    samples: dict[str, list[tuple[float, float]]] = {name: [] for name in cases}
    for _ in range(1 + arguments.rounds):
        for name, (runner, requests) in cases.items():
            start_time, start_cpu_time = time.perf_counter(), time.process_time()
            count = runner(itertools.cycle(requests), start_time + arguments.seconds)
            count *= numpy.size(requests[0][0])
            cpu_microseconds = (time.process_time() - start_cpu_time) * 1e6 / count
            samples[name].append((count / (time.perf_counter() - start_time), cpu_microseconds))
    print(f"{'Median (range)':30}{'Ids/s':>12}{'':26}Client CPU, µs an id")
    for name, (_, *rows) in samples.items():
        rates, costs = zip(*rows, strict=True)
        rate_range = f"({min(rates):,.0f}-{max(rates):,.0f})"
        print(
            f"{name:30}{statistics.median(rates):12,.0f} {rate_range:25}"
            f"{statistics.median(costs):.3f} ({min(costs):.3f}-{max(costs):.3f})"
        )


if __name__ == "__main__":
    main()
