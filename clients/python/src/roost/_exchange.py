"""Server selection, retries and response validation, which both clients share. No network I/O."""

import random
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Generic, TypeVar

import httpx

from ._call import Call, Service, parse_value
from ._versions import LastSeenVersions, require_versions
from .errors import ERROR_TYPES, OutcomeUnknownError, RoostError
from .results import SegmentVersion

T = TypeVar("T")

_RETRYABLE_STATUSES = (429, 502, 503, 504)
_UNSENT_ERRORS = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout)
_INITIAL_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_EXPONENT = 5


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


class Exchange(Generic[T]):
    """The attempts of one call."""

    def __init__(
        self, call: Call[T], servers: Servers, last_seen: LastSeenVersions, retry_timeout: float
    ) -> None:
        if not servers.urls:
            raise ValueError(f"this request needs the client's {servers.service}s parameter")
        self._call = call
        self._servers = servers
        self._index = servers.index
        self._last_seen = last_seen
        self._retry_timeout = retry_timeout
        self._deadline: float | None = None
        self._failure_count = 0
        self._may_have_published = False
        self._parameters: dict[str, Any] = {
            name: value for name, value in call.parameters.items() if value is not None
        }
        self._json = None if call.json is None else dict(call.json)
        if call.expression is not None:
            versions = call.minimum_versions
            if versions is None:
                versions = last_seen.get_versions(call.expression)
            target = self._parameters if self._json is None else self._json
            target["q"] = require_versions(call.expression, versions)

    def get_request_arguments(self) -> dict[str, Any]:
        """Return the arguments of httpx's `request`, except `content`."""
        headers = dict(self._servers.headers)
        if isinstance(self._call.content, Path):
            headers["Content-Length"] = str(self._call.content.stat().st_size)
        return {
            "method": self._call.method,
            "url": self._servers.urls[self._index] + self._call.path,
            "params": self._parameters,
            "json": self._json,
            "headers": headers,
        }

    def parse_response(self, response: httpx.Response) -> T:
        """Return the call's result, or raise a RoostError."""
        is_retryable = response.status_code in _RETRYABLE_STATUSES
        try:
            body = parse_value(dict, response.json())
            self._last_seen.record_versions(parse_value(dict[str, int], body.get("versions", {})))
            if response.status_code != httpx.codes.OK:
                raise self._parse_error(body, is_retryable)
            result = self._call.parse(body)
        except (KeyError, TypeError, ValueError) as failure:
            self._may_have_published = True
            message = f"HTTP {response.status_code} with an unexpected body: {failure!r}"
            raise RoostError("invalid_response", message, 0 if is_retryable else None) from failure
        if isinstance(result, SegmentVersion):
            self._last_seen.record_versions({result.segment: result.version})
        return result

    def prepare_retry(self, failure: RoostError | httpx.RequestError) -> float:
        """Select the next server and return the delay in seconds, or raise the final error."""
        if isinstance(failure, RoostError):
            error = failure
        else:
            self._may_have_published |= not isinstance(failure, _UNSENT_ERRORS)
            error = RoostError("unreachable", f"{self._servers.urls[self._index]}: {failure!r}", 0)
        if error.retry_after is None:
            raise self._get_final_error(error)
        self._index = self._servers.index = (self._index + 1) % len(self._servers.urls)
        self._failure_count += 1
        exponent = min(self._failure_count - len(self._servers.urls), _MAX_BACKOFF_EXPONENT)
        backoff = 0 if exponent < 0 else _INITIAL_BACKOFF_SECONDS * 2.0**exponent
        delay = max(error.retry_after, backoff) * random.uniform(1, 1.5)
        if self._deadline is None:
            self._deadline = time.monotonic() + self._retry_timeout
        if time.monotonic() + delay >= self._deadline:
            raise self._get_final_error(error)
        return delay

    def _parse_error(self, body: dict[str, Any], is_retryable: bool) -> RoostError:
        code = parse_value(str, body["code"])
        if code == "outcome_unknown":
            self._may_have_published = True
            # An addition is safe to repeat on any base, and would conflict if it named one.
            if self._parameters.get("mode") != "add":
                self._parameters["base"] = parse_value(int, body["base"])
        retry_after = body.get("retry_after_ms", 0) / 1000 if is_retryable else None
        return ERROR_TYPES.get(code, RoostError)(code, body["message"], retry_after)

    def _get_final_error(self, error: RoostError) -> RoostError:
        load_id = self._parameters.get("load_id")
        # Without a base, an earlier attempt can still commit after this one's conflict.
        has_lost = error.code == "conflict" and "base" in self._parameters
        is_conclusive = has_lost or error.code == "invalid_argument"
        if load_id is None or not self._may_have_published or is_conclusive:
            return error
        return OutcomeUnknownError(str(error), load_id, self._parameters.get("base"))
