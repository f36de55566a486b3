"""The blocking client."""

import ssl
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from typing import Concatenate, ParamSpec, TypeVar, cast

import httpx

from . import _queries, _segments
from ._base import BaseClient
from ._blocking_pool import BlockingPool
from ._call import Call
from ._exchange import Attempt, Operation
from ._load import Load
from ._policy import PolicyChange
from .results import Page, Policy, SegmentVersion

P = ParamSpec("P")
T = TypeVar("T")


def _bind_call(create: Callable[P, Call[T]]) -> Callable[Concatenate["Client", P], T]:
    def execute_call(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return self._execute_call(create(*args, **kwargs))

    execute_call.__doc__ = create.__doc__
    return execute_call


def _bind_load(create: Callable[P, Load]) -> Callable[Concatenate["Client", P], SegmentVersion]:
    def execute_load(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> SegmentVersion:
        return self._run_operation(self._loader.begin_load(create(*args, **kwargs)))

    execute_load.__doc__ = create.__doc__
    return execute_load


def _bind_policy_change(
    create: Callable[P, PolicyChange],
) -> Callable[Concatenate["Client", P], Policy]:
    def execute_change(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> Policy:
        return self._run_operation(create(*args, **kwargs).run_change(self._begin_exchange))

    execute_change.__doc__ = create.__doc__
    return execute_change


def _bind_pager(
    create: Callable[P, _queries.Pager],
) -> Callable[Concatenate["Client", P], Iterator[Page]]:
    def iterate_pages(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> Iterator[Page]:
        """Yield the members in ascending pages, which all read the same versions."""
        pager = create(*args, **kwargs)
        versions = self.last_seen.get_minimums(pager.expression)
        while not pager.is_finished:
            yield self._execute_call(pager.create_call(versions))

    return iterate_pages


class Client(BaseClient[BlockingPool]):
    """A blocking, thread-safe and fork-safe client. Close it, or use it in a `with` statement."""

    contains = _bind_call(_queries.contains)
    contains_each = _bind_call(_queries.contains_each)
    explain = _bind_call(_queries.explain)
    count = _bind_call(_queries.count)
    split = _bind_call(_queries.split)
    warm = _bind_call(_queries.warm)
    iterate_pages = _bind_pager(_queries.Pager)
    get_segment = _bind_call(_queries.get_segment)
    publish_ids = _bind_load(_segments.publish_ids)
    publish_file = _bind_load(_segments.publish_file)
    add_ids = _bind_load(_segments.add_ids)
    remove_ids = _bind_load(_segments.remove_ids)
    freeze_query = _bind_load(_segments.freeze_query)
    roll_back_segment = _bind_load(_segments.roll_back_segment)
    delete_segment = _bind_load(_segments.delete_segment)
    cancel_load = _bind_call(_segments.cancel_load)
    get_history = _bind_call(_segments.get_history)
    get_policy = _bind_call(_segments.get_policy)
    update_policy = _bind_policy_change(_segments.update_policy)

    def close(self) -> None:
        """Close the connections."""
        self._connections.get_value().close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _create_connections(self, ssl_context: ssl.SSLContext) -> BlockingPool:
        return BlockingPool(lambda: httpx.Client(verify=ssl_context))

    def _execute_call(self, call: Call[T]) -> T:
        return self._run_operation(self._begin_exchange(call).run_attempts())

    def _run_operation(self, operation: Operation[T]) -> T:
        with closing(operation):
            try:
                step = next(operation)
                while True:
                    outcome = None
                    try:
                        if isinstance(step, Attempt):
                            outcome = self._connections.get_value().send_attempt(step)
                        else:
                            time.sleep(step)
                    except KeyboardInterrupt as interrupt:
                        step = operation.throw(interrupt)
                    else:
                        step = operation.send(outcome)
            except StopIteration as stop:
                return cast(T, stop.value)
