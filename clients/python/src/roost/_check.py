"""The attempts of one check or batch, over the native protocol and then HTTP. No network I/O.

Invariant: all parts of a batch read the same version and object of each segment.
"""

from array import array
from collections.abc import Callable, Generator
from dataclasses import replace
from typing import TYPE_CHECKING, Any, cast

from ._call import Call, parse_value
from ._exchange import LARGE_BATCH_TIMEOUT_FACTOR, Exchange, Operation
from ._native.dispatcher import Answers, Dispatcher, Outcome, Waiter
from ._native.frames import MAX_BATCH_SIZE, Refusal
from ._native.query import Expression, Query
from ._native.settings import NativeSettings
from ._native.split import Split, split_ids
from ._queries import create_query
from ._retries import Retries
from ._versions import SavedVersion
from .errors import RoostError
from .results import Result

if TYPE_CHECKING:
    import numpy
    from numpy.typing import NDArray

_MAX_SMALL_BATCH_SIZE = 100
# After this many failed attempts HTTP takes over, which searches the URLs and their addresses.
_MAX_READER_FAILURE_COUNT = 3


class BatchStep:
    """Sends the parts that have no answers, and receives their outcomes in that order."""

    def __init__(self, expression: str, ids: "array[int]", timeout: float) -> None:
        self.expression = expression
        self.split: Split | None = None
        self.answers: dict[Any, Answers] = {}
        """By the keys of the split's parts."""
        self.exact_query: Query | None = None
        self._ids = ids
        self._timeout = timeout

    def list_missing_keys(self) -> list[Any]:
        return [key for key in self.split.parts if key not in self.answers] if self.split else []

    def send_parts(self, dispatcher: Dispatcher, create_waiter: Callable[[], Waiter]) -> None:
        query = self.exact_query or dispatcher.get_query(self.expression)
        if self.split is None or not self.answers:
            self.split = split_ids(dispatcher.router.get_route(query.expression), self._ids)
        for key in self.list_missing_keys():
            dispatcher.send_batch(query, self.split.parts[key], self._timeout, create_waiter())

    def join_answers(self) -> Result[bytes]:
        assert self.split is not None
        members = self.split.join_members([self.answers[key].members for key in self.split.parts])
        versions = next(iter(self.answers.values())).versions
        return Result(members, versions.numbers.copy(), versions.tags.copy())


class Check:
    def __init__(
        self,
        expression: str,
        ids: "array[int]",
        settings: NativeSettings,
        retries: Retries,
        begin_exchange: Callable[[Call[Result[bytes]], Retries], Exchange[Result[bytes]]],
    ) -> None:
        self._expression = expression
        self._ids = ids
        self._is_large = len(ids) > _MAX_SMALL_BATCH_SIZE
        self._settings = settings
        self._retries = retries
        self._begin_exchange = begin_exchange

    def run_native_attempts(
        self, refusal: Refusal | None = None
    ) -> Generator[BatchStep | float, list[Outcome] | None, Result[bytes] | None]:
        """Return a byte for each id, or None to leave the check to HTTP. Yield delays in seconds.

        `refusal` is the outcome of an earlier attempt.
        """
        if len(self._ids) > MAX_BATCH_SIZE:
            return None
        timeout = self._settings.check_timeout * (
            LARGE_BATCH_TIMEOUT_FACTOR if self._is_large else 1
        )
        step = BatchStep(self._expression, self._ids, timeout)
        failure_count = 0
        while True:
            if refusal:
                yield self._retries.compute_delay(refusal.create_error())
            outcomes = yield step
            assert outcomes is not None
            if not outcomes:
                return None
            for key, outcome in zip(step.list_missing_keys(), outcomes, strict=True):
                if isinstance(outcome, Answers):
                    step.answers[key] = outcome
            refusals = [outcome for outcome in outcomes if isinstance(outcome, Refusal)]
            refusal = max(refusals, key=_get_severity, default=None)
            if None in outcomes or (refusal and refusal.code != "overloaded"):
                failure_count += 1
            if failure_count == _MAX_READER_FAILURE_COUNT:
                if refusal:
                    yield self._retries.compute_delay(refusal.create_error())
                return None
            if not step.list_missing_keys() and self._reconcile_versions(step):
                return step.join_answers()

    def _reconcile_versions(self, step: BatchStep) -> bool:
        """Return whether all parts agree. Otherwise discard the older ones, to be sent again."""
        replies = [answers.versions for answers in step.answers.values()]
        if all(reply[1:] == replies[0][1:] for reply in replies[1:]):
            return True
        if step.exact_query:
            message = f"readers disagree on the objects of the versions {replies[0].numbers}"
            raise RoostError("corrupt_data", message)
        newest = {
            name: [max(SavedVersion(reply.numbers[name], reply.tags[name]) for reply in replies)]
            for name in replies[0].numbers
        }
        step.exact_query = Query(
            Expression(self._expression), self._settings.last_seen, newest, is_exact=True
        )
        for key, (_, reply) in list(step.answers.items()):
            if any([(reply.numbers[name], reply.tags[name])] != newest[name] for name in newest):
                del step.answers[key]
        return False

    def run_http_attempts(self) -> Operation[Result[bytes]]:
        call = replace(
            create_query("contains", self._expression, self._parse_members),
            method="POST",
            uses_check_timeout=True,
            is_large_batch=self._is_large,
            json={"ids": self._ids.tolist()},
        )
        exchange = self._begin_exchange(call, self._retries)
        result = yield from exchange.run_attempts()
        if self._settings.store.headers:
            self._settings.seed_url = exchange.url
        return result

    def _parse_members(self, body: Any) -> bytes:
        members = parse_value(list[bool], body["members"])
        if len(members) != len(self._ids):
            raise ValueError(f"expected {len(self._ids)} answers, got {len(members)}")
        return bytes(members)


def _get_severity(refusal: Refusal) -> float:
    return float("inf") if refusal.retry_after is None else refusal.retry_after


def convert_to_bool(result: Result[bytes]) -> Result[bool]:
    return Result(result.value[0] == 1, result.versions, result.version_tags)


def convert_to_list(result: Result[bytes]) -> Result[list[bool]]:
    members = memoryview(result.value).cast("?").tolist() if result.value else []
    return Result(cast(list[bool], members), result.versions, result.version_tags)


def convert_to_array(result: Result[bytes]) -> "Result[NDArray[numpy.bool_]]":
    import numpy

    members = numpy.frombuffer(bytearray(result.value), numpy.bool_)
    return Result(members, result.versions, result.version_tags)
