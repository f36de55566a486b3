"""The start version and the outcome of a load, across its attempts. No network I/O.

Every attempt has the same load id and the same start version or base. So at most one commits, none
undoes a version that followed the start, and a conflict holds for all of them. Any other error
holds only for its own attempt. See journal/python-retries.md.
"""

import re
import time
import uuid
from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import asdict, dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any

from ._call import Call, parse_value
from ._exchange import Exchange, Operation
from ._ids import encode_ids
from ._upload import Upload
from ._versions import LastSeenVersions
from .errors import ConflictError, OutcomeUnknownError
from .options import LoadOptions
from .results import SegmentVersion

_START_TOLERANCE_SECONDS = 0.1
_MAX_UNSETTLED_LOADS = 100_000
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
    content: Iterator[int] | Path | None = None


class Loader:
    """Runs the loads of one client. Thread-safe."""

    def __init__(
        self, begin_exchange: Callable[[Call[Any]], Exchange[Any]], last_seen: LastSeenVersions
    ) -> None:
        self._begin_exchange = begin_exchange
        self._last_seen = last_seen
        # The options of loads whose outcome is unknown, by segment and load id. A cancelled call
        # has no error that could carry them.
        self._unsettled: OrderedDict[tuple[str, str], LoadOptions] = OrderedDict()

    def begin_load(self, load: Load) -> Operation[SegmentVersion]:
        """The load starts now, however late the operation runs."""
        seen_version = self._last_seen.get_versions(load.segment).get(load.segment, 0)
        return self._run_load(load, time.monotonic(), seen_version)

    def _run_load(
        self, load: Load, start_time: float, seen_version: int
    ) -> Operation[SegmentVersion]:
        options = self._restore_options(load)
        # Base 0 fits any later tombstone too, so alone it would not make a conflict final.
        if options.base in (None, 0) and options.start_version is None:
            version = yield from self._read_start_version(load, start_time, seen_version)
            options = replace(options, start_version=version)
        load_id = options.load_id
        if load_id is None:
            load_id = f"{uuid.uuid4()}.start-{options.base or options.start_version}"
            options = replace(options, load_id=load_id)
        key = (load.segment, load_id)

        exchange: Exchange[SegmentVersion] = self._begin_exchange(_create_call(load, options))
        exchange.may_have_published = options.may_have_published
        try:
            with _open_content(load.content) as content:
                published = yield from exchange.run_attempts(content)
        except ConflictError:
            self._unsettled.pop(key, None)
            raise
        except BaseException as failure:
            if not exchange.may_have_published:
                raise
            options = self._unsettled[key] = replace(options, may_have_published=True)
            if len(self._unsettled) > _MAX_UNSETTLED_LOADS:
                self._unsettled.popitem(last=False)
            if isinstance(failure, Exception):
                raise OutcomeUnknownError(str(failure), load_id, options.base, options) from failure
            raise
        self._unsettled.pop(key, None)
        return published

    def _restore_options(self, load: Load) -> LoadOptions:
        """Complete the options from an earlier call with their load id, if it is unsettled."""
        options = load.options
        load_id = options.load_id or ""
        earlier = self._unsettled.get((load.segment, load_id))
        if earlier is None and (generated := _GENERATED_LOAD_ID.fullmatch(load_id)):
            earlier = LoadOptions(base=options.base, start_version=int(generated[1]))
        if earlier is None:
            return options
        if options.base in (None, 0) and options.start_version is None:
            options = replace(options, base=earlier.base, start_version=earlier.start_version)
        return replace(options, may_have_published=True)

    def _read_start_version(
        self, load: Load, start_time: float, seen_version: int
    ) -> Operation[int]:
        """Return the version that was current at `start_time`.

        A writer counts `age_ms` back from when it reads the request, which is late if it was
        paused. So a slow read is repeated, with a tolerance that doubles to suit a slow network.
        The first attempt has no `age_ms`, which keeps the usual case independent of clock skew.
        """
        send_time: float | None = None

        def get_age_parameter() -> dict[str, int]:
            nonlocal send_time
            if send_time is None:
                send_time = start_time
                return {}
            send_time = time.monotonic()
            return {"age_ms": int((send_time - start_time) * 1000)}

        call = Call(
            "writer",
            "GET",
            f"/v1/segments/{load.segment}/version",
            lambda body: parse_value(int, body["version"]),
            get_attempt_parameters=get_age_parameter,
            uses_check_timeout=True,
        )
        tolerance = _START_TOLERANCE_SECONDS
        while True:
            version: int = yield from self._begin_exchange(call).run_attempts()
            assert send_time is not None
            is_timely = time.monotonic() - send_time <= tolerance
            # An addition that starts late undoes nothing.
            if is_timely or version <= seen_version or load.parameters.get("mode") == "add":
                # Clock skew can make `age_ms` select a version before the last-seen one.
                return version if send_time == start_time else max(version, seen_version)
            tolerance *= 2


def _create_call(load: Load, options: LoadOptions) -> Call[SegmentVersion]:
    parameters = asdict(options) | load.parameters
    del parameters["may_have_published"]
    return Call(
        "writer",
        load.method,
        load.path,
        partial(parse_value, SegmentVersion),
        parameters,
        json=load.json,
        get_result_versions=lambda published: {published.segment: published.version},
    )


@contextmanager
def _open_content(content: Iterator[int] | Path | None) -> Iterator[bytes | Upload | None]:
    if isinstance(content, Path):
        with content.open("rb") as file:
            yield Upload(file)
    else:
        yield None if content is None else encode_ids(content)
