"""TCP keepalive, which reveals that a server's end of the connection is gone, as after a reboot.

A transport with socket options would disable httpx's proxy settings, so its `trace` extension
adds them instead.
"""

import socket
from typing import Any

from ._addresses import CONNECT_EVENT

# A probe then gets a reset. Unanswered ones end the connection only after 300 s.
_TCP_OPTIONS = {"TCP_KEEPIDLE": 3, "TCP_KEEPALIVE": 3, "TCP_KEEPINTVL": 3, "TCP_KEEPCNT": 100}
_SOCKET_OPTIONS = [(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)] + [
    (socket.IPPROTO_TCP, getattr(socket, name), value)
    for name, value in _TCP_OPTIONS.items()
    if hasattr(socket, name)  # Each platform has some of them.
]


def enable_keepalive(event: str, arguments: dict[str, Any]) -> None:
    if event == CONNECT_EVENT:
        arguments["socket_options"] = _SOCKET_OPTIONS
