"""What the native connections of a client share across processes and event loops."""

import ssl
from dataclasses import dataclass, field

from .._exchange import StoreBinding
from .._versions import LastSeenVersions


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
