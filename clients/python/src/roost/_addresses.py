"""Moves new connections to another address of a host name whose server has failed.

httpx connects to the first address that accepts, as a paused reader or one without its store does.
These callbacks of its `trace` extension replace only the address of the TCP connection, so the Host
header, the certificate check and the proxy settings still use the name.
"""

import asyncio
import socket
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

CONNECT_EVENT = "connection.connect_tcp.started"


@dataclass
class AddressSelector:
    url: str
    offset: int
    """The number of addresses to skip, modulo their count."""
    address_counts: dict[str, int]
    """The number of addresses by URL at its last resolution. A service's attempts share it."""
    always_resolves: bool = False
    """Whether to count the addresses even if `offset` is 0."""

    @property
    def address_count(self) -> int:
        return self.address_counts.get(self.url, 1)

    @property
    def address_index(self) -> int:
        """Only attempts with equal values may share a connection."""
        address_count = self.address_counts.get(self.url)
        return self.offset % address_count if address_count else self.offset

    def select_address(self, event: str, arguments: dict[str, Any]) -> None:
        if not self._needs_resolution(event):
            return
        with suppress(OSError):  # httpx resolves the name again, and reports the failure.
            entries = socket.getaddrinfo(
                arguments["host"], arguments["port"], 0, socket.SOCK_STREAM
            )
            # The addresses of another family belong to the same servers, and may have no route.
            addresses = [address[0] for family, *_, address in entries if family == entries[0][0]]
            self.address_counts[self.url] = len(addresses)
            if index := self.offset % len(addresses):
                arguments["host"] = addresses[index]

    async def select_address_async(self, event: str, arguments: dict[str, Any]) -> None:
        if self._needs_resolution(event):
            await asyncio.to_thread(self.select_address, event, arguments)

    def _needs_resolution(self, event: str) -> bool:
        return event == CONNECT_EVENT and (self.offset > 0 or self.always_resolves)
