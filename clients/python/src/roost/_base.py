"""The settings that the blocking and the asyncio client share."""

import ssl
from abc import ABC, abstractmethod
from array import array
from collections.abc import Sequence
from functools import partial
from typing import Generic, TypeVar

import httpx

from ._call import Call, Service
from ._check import Check
from ._exchange import Exchange, Servers, StoreBinding
from ._load import Loader
from ._native.settings import IS_SUPPORTED, NativeSettings
from ._process_local import ProcessLocal
from ._proofs import VersionProver
from ._retries import Retries
from ._versions import LastSeenVersions

T = TypeVar("T")
Connections = TypeVar("Connections")

_CONNECT_TIMEOUT_SECONDS = 2.0


class BaseClient(ABC, Generic[Connections]):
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
        zone: str | None = None,
        native: bool = True,
    ) -> None:
        """Create a client. It connects on its first request.

        Args:
            readers: The base URLs of readers or of their load balancer.
            writers: The base URLs of writers. Queries need none.
            token: The readers' token.
            publish_token: The writers' token.
            check_timeout: The seconds that one attempt of a check, or of the read of a load's
                start version, waits for data.
            timeout: The same for other requests.
            retry_timeout: The seconds after a call's first failure in which retries may start.
            ssl_context: The trusted certificates for https URLs.
            zone: The availability zone whose readers checks prefer.
            native: Whether checks may use the native protocol, and readers other than `readers`.
        """
        self.last_seen = LastSeenVersions()
        self._servers: dict[Service, Servers] = {
            "reader": Servers("reader", readers, token),
            "writer": Servers("writer", writers, publish_token),
        }
        self._check_timeout = httpx.Timeout(check_timeout, connect=_CONNECT_TIMEOUT_SECONDS)
        self._timeout = httpx.Timeout(timeout, connect=_CONNECT_TIMEOUT_SECONDS)
        self._retry_timeout = retry_timeout
        self._store = StoreBinding()
        self._prover = VersionProver(self._begin_exchange, self.last_seen)
        self._loader = Loader(self._begin_exchange, self.last_seen, self._prover)
        ssl_context = ssl_context or httpx.create_ssl_context()
        self._native_settings = NativeSettings(
            native and IS_SUPPORTED,
            token or "",
            ssl_context,
            zone,
            check_timeout,
            self._store,
            self.last_seen,
        )
        self._connections = ProcessLocal(partial(self._create_connections, self._native_settings))

    @abstractmethod
    def _create_connections(self, settings: NativeSettings) -> Connections: ...

    def _begin_exchange(self, call: Call[T], retries: Retries | None = None) -> Exchange[T]:
        timeout = self._check_timeout if call.uses_check_timeout else self._timeout
        servers = self._servers[call.service]
        retries = retries or Retries(self._retry_timeout if call.is_retried else 0)
        return Exchange(call, servers, self._store, self.last_seen, self._prover, timeout, retries)

    def _begin_check(self, expression: str, ids: "array[int]") -> Check:
        retries = Retries(self._retry_timeout)
        return Check(expression, ids, self._native_settings, retries, self._begin_exchange)
