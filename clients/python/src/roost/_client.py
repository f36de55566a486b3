"""The blocking client."""

import time
from array import array
from collections.abc import Callable, Iterable, Iterator
from inspect import GEN_CLOSED, getgeneratorstate
from typing import TYPE_CHECKING, Concatenate, NamedTuple, ParamSpec, SupportsIndex, TypeVar, cast

import httpx

from . import _queries, _segments
from ._base import BaseClient
from ._blocking_pool import BlockingPool
from ._call import Call
from ._check import BatchStep, Check, convert_to_array, convert_to_bool, convert_to_list
from ._events import EventBatch
from ._exchange import Attempt, Operation
from ._ids import check_id, pack_ids
from ._load import Load
from ._memberships import list_memberships
from ._native.blocking import BlockingDriver
from ._native.frames import Refusal
from ._native.settings import NativeSettings
from ._policy import PolicyChange
from .results import EventResult, Page, Policy, Result, SegmentVersion

if TYPE_CHECKING:
    import numpy
    from numpy.typing import NDArray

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


def _bind_events(
    create: Callable[P, EventBatch],
) -> Callable[Concatenate["Client", P], EventResult]:
    def execute_batch(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> EventResult:
        batch = create(*args, **kwargs)
        return self._run_operation(batch.run_batch(self._begin_exchange, self._prover))

    execute_batch.__doc__ = create.__doc__
    return execute_batch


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
        while not pager.is_finished:
            yield self._execute_call(pager.create_call())

    return iterate_pages


class _Connections(NamedTuple):
    pool: BlockingPool
    driver: BlockingDriver


class Client(BaseClient[_Connections]):
    """A blocking, thread-safe and fork-safe client. Close it, or use it in a `with` statement."""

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

    def contains(self, expression: str, id: SupportsIndex) -> Result[bool]:
        """Check one id. The result is true if and only if the id is a member."""
        number = check_id(id)
        outcome = self._connections.get_value().driver.check_id(expression, number)
        if type(outcome) is Result:
            return outcome
        check = self._begin_check(expression, array("I", [number]))
        return convert_to_bool(self._run_check(check, outcome))

    def contains_each(self, expression: str, ids: Iterable[SupportsIndex]) -> Result[list[bool]]:
        """Check up to 10,000 ids against one version of each segment, in the order of `ids`."""
        return convert_to_list(self._run_check(self._begin_check(expression, pack_ids(ids))))

    def contains_array(
        self, expression: str, ids: Iterable[SupportsIndex]
    ) -> "Result[NDArray[numpy.bool_]]":
        """As `contains_each`, with a NumPy array as the result's value."""
        return convert_to_array(self._run_check(self._begin_check(expression, pack_ids(ids))))

    def list_memberships(self, id: SupportsIndex, prefix: str = "") -> Result[list[str]]:
        """Return the segments with `prefix` that hold the id. One under 2 s old may be missing."""
        operation = list_memberships(self._begin_exchange, self.last_seen, id, prefix)
        return self._run_operation(operation)

    def close(self) -> None:
        """Close the connections."""
        for resource in self._connections.get_value():
            resource.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _create_connections(self, settings: NativeSettings) -> _Connections:
        pool = BlockingPool(lambda: httpx.Client(verify=settings.ssl_context))
        return _Connections(pool, BlockingDriver(settings))

    def _run_check(self, check: Check, refusal: Refusal | None = None) -> Result[bytes]:
        steps, outcomes = check.run_native_attempts(refusal), None
        try:
            while True:
                step, outcomes = steps.send(outcomes), None
                if isinstance(step, BatchStep):
                    outcomes = self._connections.get_value().driver.run_step(step)
                else:
                    time.sleep(step)
        except StopIteration as stop:
            result: Result[bytes] | None = stop.value
        return self._run_operation(check.run_http_attempts()) if result is None else result

    def _execute_call(self, call: Call[T]) -> T:
        return self._run_operation(self._begin_exchange(call).run_attempts())

    def _run_operation(self, operation: Operation[T], thrown: BaseException | None = None) -> T:
        try:
            step = next(operation) if thrown is None else operation.throw(thrown)
            while True:
                outcome = None
                if isinstance(step, Attempt):
                    outcome = self._connections.get_value().pool.send_attempt(step)
                else:
                    time.sleep(step)
                step = operation.send(outcome)
        except StopIteration as stop:
            return cast(T, stop.value)
        except BaseException as failure:
            if getgeneratorstate(operation) == GEN_CLOSED:
                raise
            return self._run_operation(operation, failure)
