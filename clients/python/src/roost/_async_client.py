"""The asyncio client."""

import asyncio
import ssl
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import closing
from typing import Any, Concatenate, ParamSpec, TypeVar, cast

import httpx

from . import _queries, _segments
from ._async_pool import AsyncPool
from ._base import BaseClient
from ._call import Call, Service
from ._exchange import Attempt, Operation
from ._load import Load
from ._policy import PolicyChange
from .results import Page, Policy, SegmentVersion

P = ParamSpec("P")
T = TypeVar("T")


def _bind_call(
    create: Callable[P, Call[T]],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    async def execute_call(self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await self._execute_call(create(*args, **kwargs))

    execute_call.__doc__ = create.__doc__
    return execute_call


def _bind_load(
    create: Callable[P, Load],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, SegmentVersion]]:
    async def execute_load(
        self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs
    ) -> SegmentVersion:
        return await self._run_operation("writer", self._loader.begin_load(create(*args, **kwargs)))

    execute_load.__doc__ = create.__doc__
    return execute_load


def _bind_policy_change(
    create: Callable[P, PolicyChange],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, Policy]]:
    async def execute_change(self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> Policy:
        change = create(*args, **kwargs)
        return await self._run_operation("writer", change.run_change(self._begin_exchange))

    execute_change.__doc__ = create.__doc__
    return execute_change


def _bind_pager(
    create: Callable[P, _queries.Pager],
) -> Callable[Concatenate["AsyncClient", P], AsyncIterator[Page]]:
    async def iterate_pages(
        self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs
    ) -> AsyncIterator[Page]:
        """Yield the members in ascending pages, which all read the same versions."""
        pager = create(*args, **kwargs)
        versions = self.last_seen.get_minimums(pager.expression)
        while not pager.is_finished:
            yield await self._execute_call(pager.create_call(versions))

    return iterate_pages


class AsyncClient(BaseClient[dict[Service, AsyncPool]]):
    """A client for one asyncio event loop, with the methods of `Client`."""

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

    async def aclose(self) -> None:
        """Close the connections."""
        for pool in self._connections.get_value().values():
            await pool.aclose()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.aclose()

    def _create_connections(self, ssl_context: ssl.SSLContext) -> dict[Service, AsyncPool]:
        # Checks do not wait behind a backlog of additions.
        return {
            service: AsyncPool(lambda: httpx.AsyncClient(verify=ssl_context))
            for service in self._servers
        }

    async def _execute_call(self, call: Call[T]) -> T:
        return await self._run_operation(call.service, self._begin_exchange(call).run_attempts())

    async def _run_operation(self, service: Service, operation: Operation[T]) -> T:
        pool = self._connections.get_value()[service]
        async with pool.semaphore:
            with closing(operation):
                try:
                    step = next(operation)
                    while True:
                        outcome = None
                        try:
                            if isinstance(step, Attempt):
                                outcome = await pool.send_attempt(step)
                            else:
                                await asyncio.sleep(step)
                        except asyncio.CancelledError as cancellation:
                            step = operation.throw(cancellation)
                        else:
                            step = operation.send(outcome)
                except StopIteration as stop:
                    return cast(T, stop.value)
