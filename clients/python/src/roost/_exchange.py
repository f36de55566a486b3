"""Server selection, retries and response validation, which both clients share. No network I/O."""

import errno
import math
import random
import time
from collections.abc import Callable, Generator, Sequence
from dataclasses import dataclass, replace
from typing import Any, Generic, TypeVar

import httpx

from ._addresses import AddressSelector
from ._call import Call, Service, encode_parameter, parse_value
from ._keepalive import enable_keepalive
from ._pool import ClientClosedError
from ._proofs import VersionProver
from ._retries import Retries
from ._upload import FileChangedError, Upload
from ._versions import LastSeenVersions, SavedVersions, require_versions
from .errors import ERROR_TYPES, RoostError

T = TypeVar("T")

_STORE_ID_HEADER = "Roost-Store-Id"
_FINGERPRINT_HEADER = "Roost-Store-Fingerprint"
_RETRYABLE_STATUSES = (429, 502, 503, 504)
_UNSENT_ERRORS = (
    httpx.ConnectError,
    httpx.ConnectTimeout,
    httpx.PoolTimeout,
    httpx.InvalidURL,
    FileChangedError,
    ClientClosedError,
)
# The codes that prove that an attempt published nothing. A balancer may have sent the attempt to
# several writers, so a code that describes only the last one, such as `overloaded`, is no proof.
_REFUSAL_CODES = {*ERROR_TYPES, "invalid_argument", "unauthenticated", "version_not_found"}
# The codes that another server may not return. They are not retried, but later calls leave it.
SERVER_FAILURE_CODES = {"unauthenticated", "invalid_response", "internal", "corrupt_data"}
_NO_ROUTE_ERRNOS = (errno.EHOSTUNREACH, errno.ENETUNREACH)
LARGE_BATCH_TIMEOUT_FACTOR = 12
_PROBE_INTERVAL_SECONDS = 2.0
_PROBE_TIMEOUT_SECONDS = 5.0
# Behind a balancer a probe may reach another server than the request, and so abandon a healthy one.
_MAX_FAILOVER_COUNT = 4
# The same holds for a request that has no other server to go to, so it needs more evidence.
_MAX_FAILED_PROBE_COUNT = 3
_REVISIT_INTERVAL_SECONDS = 2.0


@dataclass(frozen=True)
class Attempt:
    """The arguments of httpx's `request`."""

    arguments: dict[str, Any]
    content: Upload | None
    selector: AddressSelector
    watchdog: "Watchdog | None" = None
    is_cleanup: bool = False

    def handle_trace_event(self, event: str, arguments: dict[str, Any]) -> None:
        enable_keepalive(event, arguments)
        self.selector.select_address(event, arguments)

    async def handle_trace_event_async(self, event: str, arguments: dict[str, Any]) -> None:
        enable_keepalive(event, arguments)
        await self.selector.select_address_async(event, arguments)


Operation = Generator[Attempt | float, httpx.Response | Exception | None, T]
"""Yields attempts, whose response or exception it receives, and delays in seconds.

Any other exception of its driver, such as an interrupt or a cancellation, is thrown into it. So a
call ends only through its operation, which may yield further attempts before it raises that.
"""

Watchdog = Operation[Exception | None]
"""Runs while a request is in flight. It returns the request's failure, or None to wait for it."""


class _UnresponsiveError(Exception):
    """A request's server did not answer a probe, and the server at `next_index` is ready."""

    def __init__(self, next_index: int) -> None:
        self.next_index = next_index


class StoreBinding:
    """The id of the store that a client first reached. Thread-safe."""

    def __init__(self) -> None:
        self._state: dict[str, tuple[str, str]] = {}  # Its `setdefault` is atomic.

    @property
    def headers(self) -> dict[str, str]:
        header = self._state.get("header")
        return dict([header]) if header else {}

    def is_bound_to_any(self, store_ids: Sequence[str]) -> bool:
        return any(store_id in store_ids for store_id in self.headers.values())

    def check_response(self, url: str, response: httpx.Response) -> None:
        """Raise a retryable error if the server names another store."""
        name = _STORE_ID_HEADER if _STORE_ID_HEADER in response.headers else _FINGERPRINT_HEADER
        if not (store_id := response.headers.get(name)):
            return
        bound_name, expected = self._state.setdefault("header", (name, store_id))
        was_ignored = (bound_name, name) == (_FINGERPRINT_HEADER, _STORE_ID_HEADER)
        # A request that was sent before the client was bound may have been applied.
        was_sent = bound_name in response.request.headers
        # A server of release b050df6 ignores a fingerprint, so only the URL hashes are comparable.
        # A later one refuses the request for another store itself.
        has_same_url = store_id.partition("-")[2] == expected.partition("-")[2]
        if store_id == expected or (was_ignored and was_sent and has_same_url):
            return
        message = f"{url} serves store {store_id}, but this client is bound to {expected}"
        is_refused = was_sent and not was_ignored
        raise RoostError("store_unavailable" if is_refused else "invalid_response", message, 0)


class Servers:
    """The readers or the writers. A client uses a random one until a request to it fails."""

    def __init__(self, service: Service, urls: str | Sequence[str], token: str | None) -> None:
        self.service = service
        self.urls = [url.rstrip("/") for url in ([urls] if isinstance(urls, str) else urls)]
        for url in self.urls:
            if not url.startswith(("http://", "https://")):
                raise ValueError(f"a {service} URL must start with http:// or https://: {url!r}")
        if token and not (token.isascii() and token.isprintable() and token == token.strip()):
            raise ValueError(f"the {service} token must be printable ASCII without outer spaces")
        random.SystemRandom().shuffle(self.urls)
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}
        self.index = 0
        """Advances with each failure, through the URLs and then through their hosts' addresses."""
        self.address_counts: dict[str, int] = {}
        self.reachable_index: int | None = None
        """The last server that responded, unless it has since failed without a retry hint."""

    def create_selector(self, index: int) -> AddressSelector:
        offset, url_index = divmod(index, len(self.urls))
        return AddressSelector(self.urls[url_index], offset, self.address_counts)

    def watch_server(self, index: int) -> Watchdog:
        """Detect a paused server, whose kernel still accepts connections and requests."""
        failed_probe_count = 0
        while True:
            yield _PROBE_INTERVAL_SECONDS
            probe = self._create_probe(index, "/healthz")
            outcome = yield probe
            # A draining server refuses connections, but still answers its requests in flight.
            if not (isinstance(outcome, httpx.TimeoutException) or _has_no_route(outcome)):
                failed_probe_count = 0
                continue
            server_count = len(self.urls) * probe.selector.address_count
            for next_index in range(index + 1, index + server_count):
                outcome = yield self._create_probe(next_index, "/readyz")
                if isinstance(outcome, httpx.Response) and outcome.is_success:
                    return _UnresponsiveError(next_index)
            failed_probe_count += 1
            if failed_probe_count == _MAX_FAILED_PROBE_COUNT:
                return httpx.ReadTimeout(f"{failed_probe_count} health checks got no response")

    def _create_probe(self, index: int, path: str) -> Attempt:
        selector = replace(self.create_selector(index), always_resolves=True)
        arguments = {
            "method": "GET",
            "url": selector.url + path,
            "headers": {"Connection": "close"},
            "timeout": _PROBE_TIMEOUT_SECONDS,
        }
        return Attempt(arguments, None, selector)


class Exchange(Generic[T]):
    """The attempts of one call."""

    def __init__(
        self,
        call: Call[T],
        servers: Servers,
        store: StoreBinding,
        last_seen: LastSeenVersions,
        prover: VersionProver,
        timeout: httpx.Timeout,
        retries: Retries,
    ) -> None:
        if not servers.urls:
            raise ValueError(f"this request needs the client's {servers.service}s parameter")
        self._call = call
        self._servers = servers
        self._index = servers.index
        self._store = store
        self._last_seen = last_seen
        self._prover = prover
        self._timeout = timeout
        self._read_timeout_count = 0
        self._may_extend_timeout = call.is_large_batch
        self._retries = retries
        self._connect_failure_count = 0
        self._failover_count = 0
        self._revisit_time = 0.0
        """The earliest time for another attempt on the servers' `reachable_index`."""
        self._resume_index: int | None = None
        """During that attempt, the server at which the search continues."""
        self._is_in_flight = False
        self.may_have_published = False
        """Whether an attempt is in flight, or has ended without a refusal."""
        self._parameters: dict[str, Any] = {
            name: value for name, value in call.parameters.items() if value is not None
        }
        self._json = None if call.json is None else dict(call.json)
        self._minimums: SavedVersions = call.minimum_versions or {}

    def run_attempts(self, content: Upload | None = None) -> Operation[T]:
        """Return the call's result, or raise the last error with the others' messages."""
        if self._call.expression is not None:
            yield from self._add_expression(self._call.expression)
        while True:
            url = self.url
            attempt = self._create_attempt(url, content)
            has_unsettled_attempt = self.may_have_published
            self.may_have_published = self._is_in_flight = True
            if self._may_extend_timeout and self._read_timeout_count:
                outcome = yield from self._run_extended_attempt(url, attempt)
            elif self._call.method == "GET" and not self._call.uses_check_timeout:
                outcome = yield self._add_watchdog(attempt)
            else:
                outcome = yield attempt
            self._is_in_flight = False
            assert outcome is not None
            if isinstance(outcome, _UnresponsiveError):
                # The next server is ready, so neither a backoff nor the retry timeout applies.
                self._failover_count += 1
                self._index = self._servers.index = outcome.next_index
                continue
            if isinstance(outcome, httpx.Response):
                self._servers.reachable_index = self._index
                if self._resume_index is not None:
                    self._servers.index = self._index
                try:
                    self._store.check_response(url, outcome)
                    return self._parse_response(outcome)
                except RoostError as error:
                    outcome = error
            self._record_failure(outcome)
            self.may_have_published = has_unsettled_attempt or not _is_refusal(outcome)
            if isinstance(outcome, httpx.ReadTimeout):
                self._read_timeout_count += 1
            is_connect_failure = isinstance(outcome, (httpx.ConnectError, httpx.ConnectTimeout))
            if isinstance(outcome, httpx.RequestError):
                outcome = RoostError("unreachable", f"{url}: {outcome!r}", 0)
            elif isinstance(outcome, httpx.InvalidURL):
                outcome = RoostError("invalid_argument", f"cannot form the request: {outcome}")
            yield self._prepare_retry(outcome, is_connect_failure)

    @property
    def url(self) -> str:
        """The server of the last attempt, or of the next one after a failure."""
        return self._servers.urls[self._index % len(self._servers.urls)]

    def skip_server(self) -> None:
        """Send later calls to the next server if an interrupted attempt awaits its response."""
        if self._is_in_flight:
            self._servers.index = self._index + 1

    def _add_expression(self, expression: str) -> Operation[None]:
        if self._call.minimum_versions is None:
            self._minimums = yield from self._prover.resolve_minimums("reader", expression)
            self._index = self._servers.index  # A proof may have left a failed server.
        if self._call.record_minimums:
            self._call.record_minimums(self._minimums)
        target = self._parameters if self._json is None else self._json
        target["q"] = require_versions(expression, self._minimums)

    def _record_failure(self, failure: Exception) -> None:
        if isinstance(failure, RoostError) and failure.retry_after is not None:
            delay = max(failure.retry_after, _REVISIT_INTERVAL_SECONDS)
            self._revisit_time = time.monotonic() + delay
        elif self._servers.reachable_index == self._index and (
            not isinstance(failure, RoostError) or failure.code in SERVER_FAILURE_CODES
        ):
            self._servers.reachable_index = None

    def _select_next_server(self, is_connect_failure: bool) -> None:
        """Revisit a reachable server in between, so that stale addresses cannot hide it."""
        next_index = self._index + 1 if self._resume_index is None else self._resume_index
        self._resume_index = None
        # Other calls continue the search, even if this one ends before its revisit.
        self._servers.index = next_index
        reachable_index = self._servers.reachable_index
        is_due = is_connect_failure and time.monotonic() >= self._revisit_time
        if is_due and reachable_index is not None:
            self._resume_index, next_index = next_index, reachable_index
        self._index = next_index

    def _has_untried_address(self) -> bool:
        """Count a failed connection, and return whether the round over all addresses continues."""
        self._connect_failure_count += 1
        address_count = max(self._servers.address_counts.copy().values(), default=1)
        server_count = address_count * len(self._servers.urls)
        return address_count > 1 and self._connect_failure_count % server_count > 0

    def _run_extended_attempt(
        self, url: str, attempt: Attempt
    ) -> Operation[httpx.Response | Exception | None]:
        """Give a large batch a longer timeout, unless the reader is paused."""
        probe = {"method": "GET", "url": url + "/healthz", "timeout": self._timeout}
        outcome = yield replace(attempt, arguments=probe)
        if not isinstance(outcome, httpx.Response):
            return outcome
        assert self._timeout.read is not None
        seconds = self._timeout.read * LARGE_BATCH_TIMEOUT_FACTOR
        attempt.arguments["timeout"] = httpx.Timeout(seconds, connect=self._timeout.connect)
        outcome = yield self._add_watchdog(attempt)
        if isinstance(outcome, httpx.ReadTimeout):
            # A balancer may have chosen a paused reader, so the short attempts keep their time.
            self._may_extend_timeout = False
            self._retries.extend_deadline(seconds)
        return outcome

    def _add_watchdog(self, attempt: Attempt) -> Attempt:
        if self._failover_count == _MAX_FAILOVER_COUNT:
            return attempt
        return replace(attempt, watchdog=self._servers.watch_server(self._index))

    def _create_attempt(self, url: str, content: Upload | None) -> Attempt:
        headers = self._servers.headers | self._store.headers
        # A large batch may get a longer attempt, so the reader's default fits it better.
        if (
            self._call.service == "reader"
            and self._call.uses_check_timeout
            and not self._call.is_large_batch
            and self._timeout.read
        ):
            headers["Roost-Timeout-Ms"] = str(min(math.ceil(self._timeout.read * 1000), 2**31 - 1))
        if isinstance(content, Upload):
            headers["Content-Length"] = str(content.length)
        parameters = self._parameters | self._call.get_attempt_parameters()
        query = "&".join(f"{name}={encode_parameter(value)}" for name, value in parameters.items())
        arguments = {
            "method": self._call.method,
            "url": url + self._call.path + (query and f"?{query}"),
            "json": self._json,
            "headers": headers,
            "timeout": self._timeout,
        }
        selector = self._servers.create_selector(self._index)
        return Attempt(arguments, content, selector, is_cleanup=self._call.is_cleanup)

    def _parse_response(self, response: httpx.Response) -> T:
        is_retryable = response.status_code in _RETRYABLE_STATUSES
        try:
            body = parse_value(dict, response.json())
            versions = parse_value(dict[str, int], body.get("versions", {}))
            tags = parse_value(dict[str, str], body.get("version_tags", {}))
            self._last_seen.record_response(versions, tags, self._minimums)
            if response.status_code != httpx.codes.OK:
                code = parse_value(str, body["code"])
                retry_after = body.get("retry_after_ms", 0) / 1000 if is_retryable else None
                raise ERROR_TYPES.get(code, RoostError)(code, body["message"], retry_after)
            result = self._call.parse(body)
            if self._call.get_result_versions:
                versions, tags = self._call.get_result_versions(result)
                if self._call.method == "GET":
                    self._last_seen.record_response(versions, tags, {})
                else:  # A publish counts even if a higher version was acknowledged first.
                    self._last_seen.record_versions(versions, tags)
        except (KeyError, TypeError, ValueError) as failure:
            message = f"HTTP {response.status_code} with an unexpected body: {failure!r}"
            raise RoostError("invalid_response", message, 0 if is_retryable else None) from failure
        return result

    def _prepare_retry(self, error: Exception, is_connect_failure: bool) -> float:
        """Select the next server and return the delay in seconds, or raise `error`."""
        if not isinstance(error, RoostError):
            raise error
        was_revisit = self._resume_index is not None
        if error.retry_after is not None or error.code in SERVER_FAILURE_CODES:
            self._select_next_server(is_connect_failure)
        skips_backoff = was_revisit or (is_connect_failure and self._has_untried_address())
        return self._retries.compute_delay(error, len(self._servers.urls), skips_backoff)


BeginExchange = Callable[[Call[Any]], Exchange[Any]]


def _is_refusal(error: Exception) -> bool:
    if isinstance(error, RoostError):
        return error.code in _REFUSAL_CODES
    return isinstance(error, _UNSENT_ERRORS)


def _has_no_route(outcome: object) -> bool:
    while isinstance(outcome, BaseException):
        if isinstance(outcome, OSError) and outcome.errno in _NO_ROUTE_ERRNOS:
            return True
        outcome = outcome.__cause__ or outcome.__context__
    return False
