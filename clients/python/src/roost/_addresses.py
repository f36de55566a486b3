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

_CONNECT_EVENT = "connection.connect_tcp.started"


@dataclass
class AddressSelector:
    offset: int
    """The number of addresses to skip, modulo their count."""
    address_count: int = 1
    """The number of addresses, once `select_address` has resolved the name."""

    def select_address(self, event: str, arguments: dict[str, Any]) -> None:
        if event != _CONNECT_EVENT or not self.offset:
            return
        with suppress(OSError):  # httpx resolves the name again, and reports the failure.
            entries = socket.getaddrinfo(
                arguments["host"], arguments["port"], 0, socket.SOCK_STREAM
            )
            # The addresses of another family belong to the same servers, and may have no route.
            addresses = [address[0] for family, *_, address in entries if family == entries[0][0]]
            self.address_count = len(addresses)
            if index := self.offset % len(addresses):
                arguments["host"] = addresses[index]

    async def select_address_async(self, event: str, arguments: dict[str, Any]) -> None:
        if event == _CONNECT_EVENT and self.offset:
            await asyncio.to_thread(self.select_address, event, arguments)
