"""The client of Roost's readers and writers."""

from ._async_client import AsyncClient
from ._client import Client
from .errors import (
    ConflictError,
    GuardRefusedError,
    OutcomeUnknownError,
    PermissionDeniedError,
    RoostError,
    SegmentNotFoundError,
    VersionExpiredError,
)
from .options import Event, LoadOptions
from .results import (
    EventResult,
    Explanation,
    HistoryEntry,
    IdHistory,
    IdHistoryEntry,
    Page,
    Part,
    Policy,
    Result,
    SegmentVersion,
    WarmStatus,
)

__all__ = [
    "AsyncClient",
    "Client",
    "ConflictError",
    "Event",
    "EventResult",
    "Explanation",
    "GuardRefusedError",
    "HistoryEntry",
    "IdHistory",
    "IdHistoryEntry",
    "LoadOptions",
    "OutcomeUnknownError",
    "Page",
    "Part",
    "PermissionDeniedError",
    "Policy",
    "Result",
    "RoostError",
    "SegmentNotFoundError",
    "SegmentVersion",
    "VersionExpiredError",
    "WarmStatus",
]
