"""Sends checks to their readers, and hands each reply to its waiters. Not thread-safe."""

import math
import random
import struct
import time
from array import array
from collections import deque
from collections.abc import Callable
from typing import Any, NamedTuple, Protocol

from ..results import Result
from . import frames
from .endpoint import PING_REQUEST_ID, Endpoint, Reactor
from .frames import CONTAINS, HEADER, MAGIC, REPLY, Refusal
from .placement import decode_assignment
from .query import Query, QueryCache, ReplyVersions
from .router import Router
from .settings import NativeSettings

_ASSIGNMENT_REQUEST_ID = PING_REQUEST_ID + 1
_MAX_MERGED_COUNT = 512
_MAX_FIRST_REQUEST_ID = 2**32 - 1 - _MAX_MERGED_COUNT
_MAX_TIMEOUT_MS = 0xFFFF
_REFRESH_INTERVAL_SECONDS = 0.2
# Readers lag each other by less, so an older epoch that persists is a restarted fleet's.
_OLDER_EPOCH_SECONDS = 2.0
_READER_FAILURE_CODES = ("store_unavailable", "internal", "corrupt_data")
_SINGLE_FLAGS = frames.CHECK_CLASS
_MERGED_FLAGS = frames.CHECK_CLASS | frames.MERGED_FLAG


class Answers(NamedTuple):
    members: bytes
    versions: ReplyVersions


Outcome = Answers | Refusal | None
"""None if no connection could send the request, or if its connection failed."""


class Waiter(Protocol):
    """A future. It receives an `Outcome`, except that a single check's answer is a `Result`."""

    def done(self) -> bool: ...

    def set_result(self, outcome: Any, /) -> None: ...


_Request = tuple[Endpoint | None, Query, float, list[Waiter], int | None]
"""The deadline, a waiter for each merged check or for the batch, and that batch's id count."""


class Dispatcher:
    def __init__(self, settings: NativeSettings, reactor: Reactor) -> None:
        self.get_query = QueryCache(settings.last_seen).get_query
        self.queued_checks: deque[tuple[Query, int, Waiter]] = deque()
        """Any thread may append to it, and may call `get_query`."""
        self.requests: dict[int, _Request] = {}
        """An entry outlasts its waiters, since an endpoint takes an interrupt for its failure."""
        self.router = Router(settings, lambda target: Endpoint(target, settings, reactor, self))
        self._settings = settings
        self._is_closed = not settings.is_enabled
        self._client_number = random.SystemRandom().randint(1, 0xFFFF)
        self._check_context = self._encode_context(settings.check_timeout)
        self._next_request_id = _ASSIGNMENT_REQUEST_ID + 1
        self._epoch: int | None = None
        self._refresh_time = -math.inf

    def send_queued_checks(self) -> None:
        queue = self.queued_checks
        if len(queue) != 1:
            return self._send_merged_checks()
        query, id, waiter = queue.popleft()
        route = self.router.get_route(query.expression)
        endpoint = route[id >> route.shift]
        request = endpoint, query, time.monotonic() + self._settings.check_timeout, [waiter], None
        self._send_request(request, _SINGLE_FLAGS, self._check_context, id.to_bytes(4, "little"))

    def _send_merged_checks(self) -> None:
        """Merge the checks that have the same query and reader."""
        groups: dict[tuple[Endpoint | None, Query], tuple[array[int], list[Waiter]]] = {}
        queue, get_route = self.queued_checks, self.router.get_route
        while queue:
            query, id, waiter = queue.popleft()
            route = get_route(query.expression)
            key = route[id >> route.shift], query
            if group := groups.get(key):
                group[0].append(id)
                group[1].append(waiter)
            else:
                groups[key] = array("I", (id,)), [waiter]
        deadline = time.monotonic() + self._settings.check_timeout
        for (endpoint, query), (ids, waiters) in groups.items():
            for start in range(0, len(ids), _MAX_MERGED_COUNT):
                end = start + _MAX_MERGED_COUNT
                flags = _MERGED_FLAGS if len(ids) > start + 1 else _SINGLE_FLAGS
                request = endpoint, query, deadline, waiters[start:end], None
                self._send_request(
                    request, flags, self._check_context, ids[start:end].tobytes(), False
                )
        for endpoint, _ in groups:
            if endpoint:
                endpoint.send_frames()

    def send_batch(self, query: Query, ids: "array[int]", timeout: float, waiter: Waiter) -> None:
        """Send `ids` to the reader of the first."""
        route = self.router.get_route(query.expression)
        endpoint = route[ids[0] >> route.shift if ids else 0]
        request = endpoint, query, time.monotonic() + timeout, [waiter], len(ids)
        self._send_request(request, 0, self._encode_context(timeout), ids.tobytes())

    def _encode_context(self, timeout: float) -> int:
        timeout_ms = max(1, math.ceil(timeout * 1000)) if timeout * 1000 <= _MAX_TIMEOUT_MS else 0
        return timeout_ms | self._client_number << 16

    def _send_request(
        self, request: _Request, flags: int, context: int, ids: bytes, is_last: bool = True
    ) -> None:
        endpoint, query, _, waiters, _ = request
        if endpoint is None or not endpoint.is_usable or not query.encoding:
            if endpoint is None and not self._is_closed:
                self.router.connect_seed()
            return _complete_waiters(waiters, None)
        request_id = self._next_request_id
        # Each merged check has an id of its own, for an answer that follows later.
        self._next_request_id += 1 + len(waiters)
        if self._next_request_id > _MAX_FIRST_REQUEST_ID:
            self._next_request_id = _ASSIGNMENT_REQUEST_ID + 1
        self.requests[request_id] = request
        payload = query.encoding + ids
        header = HEADER.pack(
            MAGIC, CONTAINS, flags | query.flags, request_id, context, len(payload)
        )
        endpoint.output += header + payload
        if is_last:
            endpoint.send_frames()

    def handle_frame(
        self, endpoint: Endpoint, type: int, request_id: int, epoch: int, payload: bytes
    ) -> None:
        request = self.requests.get(request_id)
        if request is not None and request[0] is endpoint:
            if type == REPLY:
                self._handle_answers(request_id, request, payload)
            else:
                self._handle_error(endpoint, request_id, payload)
        elif request_id == _ASSIGNMENT_REQUEST_ID and type == REPLY:
            return self._install_assignment(payload)
        if epoch != self._epoch:
            self._request_assignment(endpoint, epoch)

    def _handle_answers(self, request_id: int, request: _Request, payload: bytes) -> None:
        endpoint, query, deadline, waiters, batch_size = request
        versions = query.versions
        if not (versions.encoding and payload.startswith(versions.encoding)):
            self.router.record_layouts(query.expression, query.record_versions(payload))
            versions = query.versions
        members = payload[len(versions.encoding) :]
        id_count = len(waiters) if batch_size is None else batch_size
        valid_values = b"\0\1\2" if len(waiters) > 1 else b"\0\1"
        if len(members) != id_count or members.translate(None, valid_values):
            raise ValueError(f"the reply does not hold {id_count} answers")
        if batch_size is not None:
            _complete_waiters(waiters, Answers(members, versions))
        else:
            _, numbers, tags = versions
            for index, waiter in enumerate(waiters):
                if members[index] == frames.UNDECIDED:
                    single: _Request = endpoint, query, deadline, [waiter], None
                    self.requests[request_id + 1 + index] = single
                elif not waiter.done():
                    waiter.set_result(Result(members[index] == 1, numbers.copy(), tags.copy()))
        self.requests.pop(request_id, None)

    def _handle_error(self, endpoint: Endpoint, request_id: int, payload: bytes) -> None:
        _, query, _, waiters, _ = self.requests[request_id]
        refusal, tombstones = frames.decode_error(payload)
        query.record_tombstones(tombstones)
        _complete_waiters(waiters, refusal)
        self.requests.pop(request_id, None)
        if refusal and refusal.code in _READER_FAILURE_CODES:
            endpoint.prefer_others()

    def _request_assignment(self, endpoint: Endpoint, epoch: int) -> None:
        is_older = self._epoch is not None and (epoch - self._epoch) & (1 << 31)
        interval = _OLDER_EPOCH_SECONDS if is_older else _REFRESH_INTERVAL_SECONDS
        if endpoint.is_usable and time.monotonic() >= self._refresh_time + interval:
            self._refresh_time = time.monotonic()
            known = self.router.assignment
            header = HEADER.pack(MAGIC, frames.MEMBER_LIST, 0, _ASSIGNMENT_REQUEST_ID, 0, 8)
            endpoint.output += header + struct.pack("<Q", known.topology.id if known else 0)
            endpoint.send_frames()

    def _install_assignment(self, payload: bytes) -> None:
        known = self.router.assignment
        try:
            assignment = decode_assignment(payload, known.topology if known else None)
        except frames.DECODING_ERRORS:
            # A later release may have another encoding, and its readers still answer every check.
            self._refresh_time += _OLDER_EPOCH_SECONDS
        else:
            self._epoch = assignment.epoch
            self.router.install_assignment(assignment)

    def handle_state_change(self, endpoint: Endpoint) -> None:
        self.router.clear_routes()
        if not endpoint.is_usable:
            self._end_requests(lambda request: request[0] is endpoint, None)
        elif endpoint.target.upgrade_request:
            # A restarted fleet may have new members under the known epoch.
            self._epoch = None

    def run_tick(self) -> bool:
        """End expired and cancelled requests, and return whether another tick must follow."""
        now = time.monotonic()
        self._end_requests(
            lambda request: request[2] <= now or all(waiter.done() for waiter in request[3]),
            Refusal("unreachable", "a reader sent no answer within the check's timeout", 0),
        )
        if not self._is_closed:
            self.router.reconnect_members()
        busy = {request[0] for request in self.requests.values()}
        return any(
            [endpoint.run_tick(endpoint in busy) for endpoint in self.router.list_endpoints()]
        )

    def _end_requests(self, is_ended: Callable[[_Request], bool], outcome: Outcome) -> None:
        for request_id in [id for id, request in self.requests.items() if is_ended(request)]:
            endpoint, _, _, waiters, _ = self.requests[request_id]
            _complete_waiters(waiters, outcome)
            del self.requests[request_id]
            if endpoint:
                endpoint.add_cancellation(request_id)

    def close(self) -> None:
        """Hand all checks back to their callers."""
        self._is_closed = True
        for endpoint in self.router.list_endpoints():
            endpoint.close()
        self._end_requests(lambda _: True, None)
        self.router.assignment = None
        self.router.clear_routes()


def _complete_waiters(waiters: list[Waiter], outcome: Outcome) -> None:
    for waiter in waiters:
        if not waiter.done():
            waiter.set_result(outcome)
