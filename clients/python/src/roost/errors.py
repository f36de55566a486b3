"""The client's errors. A request that has no valid answer always raises one."""

from collections.abc import Mapping

from .options import LoadOptions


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
    """A pinned version, or a version of a cursor, has been collected, or lost in a restore."""


class ConflictError(RoostError):
    """The load would undo a version after its start version or base. No attempt can commit."""


class GuardRefusedError(RoostError):
    """The load is empty, has another row count, needs `allow_removals`, or violates the policy."""


class PermissionDeniedError(RoostError):
    """The token lacks a right. The message names the token, the right and the segment."""


class OutcomeUnknownError(RoostError):
    """The load may have been published, or may still be. Repeat the call with `options`.

    For `publish_events`, `load_id` is empty: repeat the call unchanged.
    """

    def __init__(
        self, message: str, load_id: str, base: int | None, options: LoadOptions | None = None
    ) -> None:
        self.options = options or LoadOptions(load_id=load_id, base=base, may_have_published=True)
        self.load_id = load_id
        self.base = base
        self.start_version = self.options.start_version
        prefix = f"load_id={load_id!r}, base={base}, start_version={self.start_version}: "
        super().__init__("outcome_unknown", prefix + message if load_id else message)
        self.args = (message, load_id, base, options)  # For pickle.


def convert_settled_failure(failure: BaseException) -> BaseException:
    """Return the error of a write that a later request has kept from committing."""
    if isinstance(failure, RoostError) and failure.code == "outcome_unknown":
        return RoostError("store_unavailable", "the write was cancelled after a store failure", 0)
    return failure


ERROR_TYPES: Mapping[str, type[RoostError]] = {
    "segment_not_found": SegmentNotFoundError,
    "version_expired": VersionExpiredError,
    "conflict": ConflictError,
    "guard_refused": GuardRefusedError,
    "permission_denied": PermissionDeniedError,
}
