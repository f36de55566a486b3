"""The settings that the blocking and the asyncio client share."""

import ssl
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

import httpx

from ._call import Call
from ._exchange import Exchange, Servers
from ._versions import LastSeenVersions

T = TypeVar("T")
Http = TypeVar("Http")

FILE_BLOCK_LENGTH = 1 << 20
_CONNECT_TIMEOUT_SECONDS = 2.0
_CHECK_PATHS = ("/v1/contains", "/v1/explain")


class BaseClient(Generic[Http]):
    _create_http: Callable[..., Http]

    def __init__(
        self,
        readers: str | Sequence[str] = (),
        writers: str | Sequence[str] = (),
        *,
        token: str | None = None,
        publish_token: str | None = None,
        check_timeout: float = 5.0,
        timeout: float = 300.0,
        retry_timeout: float = 30.0,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        """Create a client. It connects on its first request.

        Args:
            readers: The base URLs of readers or of their load balancer.
            writers: The base URLs of writers. Queries need none.
            token: The readers' token.
            publish_token: The writers' token.
            check_timeout: The seconds that one attempt of a check waits for data.
            timeout: The same for other requests.
            retry_timeout: The seconds after a call's first failure in which retries may start.
            ssl_context: The trusted certificates for https URLs.
        """
        self.last_seen = LastSeenVersions()
        self._servers = {
            "reader": Servers("reader", readers, token),
            "writer": Servers("writer", writers, publish_token),
        }
        self._check_timeout = httpx.Timeout(check_timeout, connect=_CONNECT_TIMEOUT_SECONDS)
        self._timeout = httpx.Timeout(timeout, connect=_CONNECT_TIMEOUT_SECONDS)
        self._retry_timeout = retry_timeout
        self._http = self._create_http(
            verify=ssl_context or True,
            # Each addition holds a connection until its version is published.
            limits=httpx.Limits(max_connections=None, max_keepalive_connections=100),
        )

    def _begin_exchange(self, call: Call[T]) -> Exchange[T]:
        return Exchange(call, self._servers[call.service], self.last_seen, self._retry_timeout)

    def _get_timeout(self, call: Call[T]) -> httpx.Timeout:
        return self._check_timeout if call.path in _CHECK_PATHS else self._timeout
