"""The asyncio client."""

import asyncio
import weakref
from array import array
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from dataclasses import dataclass
from inspect import GEN_CLOSED, getgeneratorstate
from typing import TYPE_CHECKING, Any, Concatenate, ParamSpec, SupportsIndex, TypeVar, cast

import httpx

from . import _queries, _segments
from ._async_pool import AsyncPool
from ._base import BaseClient
from ._call import Call, Service
from ._check import BatchStep, Check, convert_to_array, convert_to_bool, convert_to_list
from ._events import EventBatch
from ._exchange import Attempt, Operation
from ._ids import check_id, pack_ids
from ._load import Load
from ._memberships import list_memberships
from ._native.asynchronous import AsyncDriver
from ._native.frames import Refusal
from ._native.settings import NativeSettings
from ._policy import PolicyChange
from .results import EventResult, Page, Policy, Result, SegmentVersion

if TYPE_CHECKING:
    import numpy
    from numpy.typing import NDArray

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


def _bind_events(
    create: Callable[P, EventBatch],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, EventResult]]:
    async def execute_batch(
        self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs
    ) -> EventResult:
        operation = create(*args, **kwargs).run_batch(self._begin_exchange, self._prover)
        return await self._run_operation("writer", operation)

    execute_batch.__doc__ = create.__doc__
    return execute_batch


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
        while not pager.is_finished:
            yield await self._execute_call(pager.create_call())

    return iterate_pages


@dataclass
class _Connections:
    pools: dict[Service, AsyncPool]
    driver: AsyncDriver | None = None
    is_closed: bool = False


def _close_driver_soon(reference: "weakref.ref[AsyncDriver]") -> None:
    if driver := reference():
        driver.close_soon()


class AsyncClient(BaseClient[_Connections]):
    """A client for one asyncio event loop at a time, with the methods of `Client`."""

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
    publish_events = _bind_events(_segments.publish_events)
    freeze_query = _bind_load(_segments.freeze_query)
    roll_back_segment = _bind_load(_segments.roll_back_segment)
    delete_segment = _bind_load(_segments.delete_segment)
    cancel_load = _bind_call(_segments.cancel_load)
    get_history = _bind_call(_segments.get_history)
    get_id_history = _bind_call(_segments.get_id_history)
    get_policy = _bind_call(_segments.get_policy)
    update_policy = _bind_policy_change(_segments.update_policy)

    async def contains(self, expression: str, id: SupportsIndex) -> Result[bool]:
        """Check one id. The result is true if and only if the id is a member."""
        number = check_id(id)
        driver = self._get_driver()
        async with driver.check_semaphore:
            outcome = await driver.check_id(expression, number)
            if type(outcome) is Result:
                return outcome
            check = self._begin_check(expression, array("I", [number]))
            return convert_to_bool(await self._run_check(check, outcome))

    async def contains_each(
        self, expression: str, ids: Iterable[SupportsIndex]
    ) -> Result[list[bool]]:
        """Check up to 10,000 ids against one version of each segment, in the order of `ids`."""
        return convert_to_list(await self._run_batch(self._begin_check(expression, pack_ids(ids))))

    async def contains_array(
        self, expression: str, ids: Iterable[SupportsIndex]
    ) -> "Result[NDArray[numpy.bool_]]":
        """As `contains_each`, with a NumPy array as the result's value."""
        return convert_to_array(await self._run_batch(self._begin_check(expression, pack_ids(ids))))

    async def list_memberships(self, id: SupportsIndex, prefix: str = "") -> Result[list[str]]:
        """Return the segments with `prefix` that hold the id. One under 2 s old may be missing."""
        operation = list_memberships(self._begin_exchange, self.last_seen, id, prefix)
        return await self._run_operation("reader", operation)

    async def aclose(self) -> None:
        """Close the connections."""
        self._get_driver().close()
        self._connections.get_value().is_closed = True
        for pool in self._connections.get_value().pools.values():
            await pool.aclose()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.aclose()

    def _create_connections(self, settings: NativeSettings) -> _Connections:
        # Checks do not wait behind a backlog of additions.
        pools = {
            service: AsyncPool(lambda: httpx.AsyncClient(verify=settings.ssl_context))
            for service in self._servers
        }
        return _Connections(pools)

    def _get_driver(self) -> AsyncDriver:
        connections, loop = self._connections.get_value(), asyncio.get_running_loop()
        if connections.driver is None or connections.driver.loop is not loop:
            if connections.driver:
                connections.driver.close()
                if not connections.is_closed:  # Their connections belong to the previous loop.
                    connections.pools = self._create_connections(self._native_settings).pools
            connections.driver = AsyncDriver(self._native_settings, loop)
            if connections.is_closed:
                connections.driver.close()
            # The loop refers to the driver through its sockets, so no collection would close them.
            weakref.finalize(self, _close_driver_soon, weakref.ref(connections.driver))
        return connections.driver

    async def _run_batch(self, check: Check) -> Result[bytes]:
        async with self._get_driver().batch_semaphore:
            return await self._run_check(check)

    async def _run_check(self, check: Check, refusal: Refusal | None = None) -> Result[bytes]:
        steps, outcomes = check.run_native_attempts(refusal), None
        try:
            while True:
                step, outcomes = steps.send(outcomes), None
                if isinstance(step, BatchStep):
                    outcomes = await self._get_driver().run_step(step)
                else:
                    await asyncio.sleep(step)
        except StopIteration as stop:
            result: Result[bytes] | None = stop.value
        if result is None:
            return await self._run_operation("reader", check.run_http_attempts())
        return result

    async def _execute_call(self, call: Call[T]) -> T:
        return await self._run_operation(call.service, self._begin_exchange(call).run_attempts())

    async def _run_operation(self, service: Service, operation: Operation[T]) -> T:
        self._get_driver()  # It binds the pools to the running loop.
        pool = self._connections.get_value().pools[service]
        async with pool.semaphore:
            return await _run_steps(pool, operation)


async def _run_steps(
    pool: AsyncPool, operation: Operation[T], thrown: BaseException | None = None
) -> T:
    try:
        step = next(operation) if thrown is None else operation.throw(thrown)
        while True:
            outcome = None
            if isinstance(step, Attempt):
                outcome = await pool.send_attempt(step)
            else:
                await asyncio.sleep(step)
            step = operation.send(outcome)
    except StopIteration as stop:
        return cast(T, stop.value)
    except BaseException as failure:
        if getgeneratorstate(operation) == GEN_CLOSED:
            raise
        return await _run_steps(pool, operation, failure)
