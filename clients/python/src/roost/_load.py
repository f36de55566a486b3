"""The start version and the outcome of a load, across its attempts. No network I/O.

Every attempt has the same load id and the same start version or base. So at most one commits, none
undoes a version that followed the start, and a conflict or a cancellation holds for all of them.
Any other error may hold only for its own attempt. See journal/decisions/load-start.md.
"""

import re
import time
import uuid
from contextlib import ExitStack, suppress
from dataclasses import asdict, dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import quote

from ._call import Call, parse_value
from ._exchange import BeginExchange, Exchange, Operation
from ._ids import IdInput
from ._proofs import VersionProver
from ._unsettled import UnsettledLoad, UnsettledLoads
from ._upload import FileUpload, MemoryUpload, Upload
from ._versions import LastSeenVersions, map_version, require_versions
from .errors import (
    ConflictError,
    OutcomeUnknownError,
    SegmentNotFoundError,
    convert_settled_failure,
)
from .options import LoadOptions
from .results import SegmentVersion

# A generated load id holds its start version, so that a repeat with only that id is safe.
_GENERATED_LOAD_ID = re.compile(r"[0-9a-f-]{36}\.start-([0-9]+)")


@dataclass(frozen=True)
class Load:
    """A request that publishes a version. Its `content` has not been read yet."""

    segment: str
    method: str
    path: str
    options: LoadOptions
    parameters: dict[str, Any]
    json: dict[str, Any] | None = None
    content: IdInput | Path | None = None


@dataclass(frozen=True)
class _AgedVersion:
    version: int
    age_ms: int
    """The loads up to `version` were sent at least this long before the response."""


class Loader:
    """Runs the loads of one client. Thread-safe."""

    def __init__(
        self, begin_exchange: BeginExchange, last_seen: LastSeenVersions, prover: VersionProver
    ) -> None:
        self._begin_exchange = begin_exchange
        self._last_seen = last_seen
        self._prover = prover
        self._unsettled = UnsettledLoads()

    def begin_load(self, load: Load) -> Operation[SegmentVersion]:
        """The load starts now or at an earlier call of its load id, however late it runs."""
        current = UnsettledLoad(self._last_seen.get_versions(load.segment).get(load.segment, 0))
        first = current
        if load.options.load_id is not None:
            first = self._unsettled.register_load(load.segment, load.options.load_id, current)
        # An addition that a deletion has refused may be repeated on the new segment.
        return self._run_load(load, first, current if _is_addition(load) else first)

    def _run_load(
        self, load: Load, state: UnsettledLoad, start: UnsettledLoad
    ) -> Operation[SegmentVersion]:
        options = _restore_options(load.options, state)
        # Base 0 fits any later tombstone too, so alone it would not make a conflict final.
        if options.base in (None, 0) and options.start_version is None:
            version = yield from self._read_start_version(load, start)
            options = replace(options, start_version=version)
        yield from self._prover.reduce_backlog(load.segment)
        if load.json and (
            minimums := (yield from self._prover.resolve_minimums("writer", load.json["q"]))
        ):
            # They are not part of `q`, because a repeat of the load id needs the same text.
            last_seen = require_versions(" OR ".join(minimums), minimums)
            load = replace(load, json={**load.json, "last_seen": last_seen})

        with ExitStack() as resources:
            content: Upload | None = None
            if isinstance(load.content, Path):
                content = FileUpload(resources.enter_context(load.content.open("rb")))
            elif load.content is not None:
                text, row_count = state.read_ids(load.content, options.expect_rows)
                content, options = MemoryUpload(text), _bind_row_count(options, row_count)
            return (yield from self._send_load(load, options, content, state))

    def _send_load(
        self, load: Load, options: LoadOptions, content: Upload | None, state: UnsettledLoad
    ) -> Operation[SegmentVersion]:
        load_id = options.load_id
        # A caller may repeat its own load id, and an addition that commits late undoes nothing.
        is_cancellable = load_id is None and not _is_addition(load)
        if load_id is None:
            load_id = f"{uuid.uuid4()}.start-{options.base or options.start_version}"
            options = replace(options, load_id=load_id)
            self._unsettled.register_load(load.segment, load_id, state)
        exchange: Exchange[SegmentVersion] = self._begin_exchange(_create_call(load, options))
        exchange.may_have_published = options.may_have_published
        options = replace(options, may_have_published=True)
        state.sent_options.append(options)
        try:
            published = yield from exchange.run_attempts(content)
        except ConflictError:
            self._unsettled.settle_load(load.segment, load_id)
            raise
        except BaseException as failure:
            if _ends_addition(load, failure, options, state):
                self._unsettled.settle_load(load.segment, load_id)
                raise
            if not exchange.may_have_published:
                state.sent_options.remove(options)
            if not state.sent_options or isinstance(failure, GeneratorExit):
                raise
            is_settled, winner = False, None
            if is_cancellable:
                exchange.skip_server()
                call = create_cancel_call(load.segment, load_id).as_cleanup()
                with suppress(Exception):
                    winner = yield from self._begin_exchange(call).run_attempts()
                    is_settled = True
                    self._unsettled.settle_load(load.segment, load_id)
            if not isinstance(failure, Exception):
                raise
            if not is_settled:
                raise OutcomeUnknownError(str(failure), load_id, options.base, options) from failure
            if winner is None:
                raise convert_settled_failure(failure) from failure.__cause__
            published = winner
        self._unsettled.settle_load(load.segment, load_id)
        return published

    def _read_start_version(self, load: Load, start: UnsettledLoad) -> Operation[int]:
        """Return a version whose loads were all sent before `start.start_time`.

        A writer counts `age_ms` back from the request's arrival, so a delay on the way can select
        too late a version. The response's `age_ms` proves whether it did.
        """

        def get_age_ms() -> int:
            return int((time.monotonic() - start.start_time) * 1000)

        call = Call(
            "writer",
            "GET",
            f"/v1/segments/{load.segment}/version",
            partial(parse_value, _AgedVersion),
            {"min_version": start.seen_version, "mode": "add" if _is_addition(load) else None},
            get_attempt_parameters=lambda: {"age_ms": get_age_ms()},
            uses_check_timeout=True,
        )
        # The first repeat allows the same version, in case only the response was slow.
        step = 0
        while True:
            found: _AgedVersion = yield from self._begin_exchange(call).run_attempts()
            is_proven = found.version <= start.seen_version or found.age_ms >= get_age_ms()
            # An addition that starts late undoes nothing.
            if is_proven or _is_addition(load):
                break
            call.parameters["max_version"] = max(start.seen_version, found.version - step)
            step = max(1, 2 * step)
        if load.options.load_id is not None and not _is_addition(load):
            # The store keeps the first start of a load id, so only a proven one may be offered.
            version = found.version
            call.parameters.update(
                load_id=load.options.load_id,
                min_version=version,
                max_version=version,
                mode="remove" if _may_remove_additions(load) else None,
            )
            found = yield from self._begin_exchange(call).run_attempts()
        return found.version


def map_published(result: SegmentVersion | None) -> tuple[dict[str, int], dict[str, str]]:
    return map_version(result.segment, result.version, result.version_tag) if result else ({}, {})


def create_cancel_call(segment: str, load_id: str) -> Call[SegmentVersion | None]:
    # httpx would resolve a path element that is only dots.
    element = quote(load_id, safe="").replace(".", "%2E")
    return Call(
        "writer",
        "DELETE",
        f"/v1/segments/{segment}/loads/{element}",
        lambda body: None if body["cancelled"] is True else parse_value(SegmentVersion, body),
        get_result_versions=map_published,
    )


def _is_addition(load: Load) -> bool:
    return load.parameters.get("mode") == "add"


def _may_remove_additions(load: Load) -> bool:
    """Return whether only the start version keeps `load` from removing a later addition."""
    options = load.options
    return (
        options.base is None
        and options.as_of is None
        and (
            bool(options.allow_removals)
            or load.parameters.get("mode") == "remove"
            or load.method == "DELETE"
            or (load.path.endswith("/rollback") and load.method == "POST")
        )
    )


def _ends_addition(
    load: Load, failure: BaseException, options: LoadOptions, state: UnsettledLoad
) -> bool:
    """Return whether `failure` holds for all attempts, so that a redelivery needs a new start.

    A writer's `segment_not_found` is final for the requests that have the same parameters.
    """
    return (
        isinstance(failure, SegmentNotFoundError)
        and _is_addition(load)
        and all(sent == options for sent in state.sent_options)
    )


def _restore_options(options: LoadOptions, state: UnsettledLoad) -> LoadOptions:
    """Complete `options` from an earlier call with their load id that may have published."""
    earlier = next(iter(state.sent_options), None)
    if earlier is None and (generated := _GENERATED_LOAD_ID.fullmatch(options.load_id or "")):
        earlier = LoadOptions(base=options.base, start_version=int(generated[1]))
    if earlier is None:
        return options
    if options.base in (None, 0) and options.start_version is None:
        options = replace(options, base=earlier.base, start_version=earlier.start_version)
    if options.expect_rows is None:
        options = replace(options, expect_rows=earlier.expect_rows)
    return replace(options, may_have_published=True)


def _bind_row_count(options: LoadOptions, row_count: int) -> LoadOptions:
    """Make the options of an unknown outcome refuse a repeat that has another row count."""
    if options.expect_rows is None:
        return replace(options, expect_rows=row_count)
    if options.may_have_published and options.expect_rows != row_count:
        raise ValueError(
            f"ids has {row_count} rows, but load_id {options.load_id!r} had {options.expect_rows}, "
            "and its outcome is still unknown. Repeat it with the same ids, not a consumed iterator"
        )
    return options


def _create_call(load: Load, options: LoadOptions) -> Call[SegmentVersion]:
    parameters = asdict(options) | load.parameters
    del parameters["may_have_published"]
    parameters["as_of"] = options.as_of and options.as_of.isoformat()
    return Call(
        "writer",
        load.method,
        load.path,
        partial(parse_value, SegmentVersion),
        parameters,
        json=load.json,
        get_result_versions=map_published,
    )
