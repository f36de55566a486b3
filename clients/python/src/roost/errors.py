"""The client's errors. A request that has no valid answer always raises one."""

from collections.abc import Mapping


class RoostError(Exception):
    """A refused or failed request.

    `code` is the server's error code, `unreachable` if no server answered, or `invalid_response`
    if the answer is not one of Roost's. `retry_after` is the server's hint in seconds, or None if
    a retry cannot help.
    """

    def __init__(self, code: str, message: str, retry_after: float | None = None) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.retry_after = retry_after

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class SegmentNotFoundError(RoostError):
    """A segment is unknown or deleted."""


class VersionExpiredError(RoostError):
    """A pinned version, or a version of a cursor, has been collected."""


class ConflictError(RoostError):
    """Another load replaced the base version."""


class GuardRefusedError(RoostError):
    """The load is empty, has an unexpected row count, or violates the segment's policy."""


class OutcomeUnknownError(RoostError):
    """The load may have been published. Repeat it with this `load_id` and `base`."""

    def __init__(self, message: str, load_id: str, base: int | None) -> None:
        super().__init__("outcome_unknown", f"load_id={load_id!r}, base={base}: {message}")
        self.args = (message, load_id, base)  # For pickle.
        self.load_id = load_id
        self.base = base


ERROR_TYPES: Mapping[str, type[RoostError]] = {
    "segment_not_found": SegmentNotFoundError,
    "version_expired": VersionExpiredError,
    "conflict": ConflictError,
    "guard_refused": GuardRefusedError,
}
