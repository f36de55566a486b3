"""What the native connections of a client share across processes and event loops."""

import select
import ssl
import sys
from dataclasses import dataclass, field

from .._exchange import StoreBinding
from .._versions import LastSeenVersions

# Windows has no `poll`, and its event loop cannot watch sockets.
IS_SUPPORTED = sys.byteorder == "little" and hasattr(select, "poll")


@dataclass
class NativeSettings:
    is_enabled: bool
    token: str = field(repr=False)
    ssl_context: ssl.SSLContext
    zone: str | None
    check_timeout: float
    store: StoreBinding
    last_seen: LastSeenVersions
    seed_url: str | None = None
    """The URL that last answered a check over HTTP."""
