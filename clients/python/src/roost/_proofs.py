"""Replaces many last-seen versions of a segment with one that descends from them. No network I/O.

A server that accepts versions as minimums has found their tags in the segment's history, so the
version of its response stands for all of them. See journal/decisions/last-seen-proofs.md.
"""

import random
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

from ._call import Call, Service, parse_value
from ._versions import (
    PROOF_VERSION_COUNT,
    LastSeenVersions,
    SavedVersion,
    SavedVersions,
    needs_proofs,
    require_versions,
)
from .errors import RoostError

if TYPE_CHECKING:
    from ._exchange import BeginExchange, Operation

_RANDOM = random.SystemRandom()


class VersionProver:
    """Thread-safe."""

    def __init__(self, begin_exchange: "BeginExchange", last_seen: LastSeenVersions) -> None:
        self._begin_exchange = begin_exchange
        self._last_seen = last_seen

    def resolve_minimums(self, service: Service, expression: str) -> "Operation[SavedVersions]":
        """Return minimums that fit into a request, and imply all last-seen versions."""
        minimums = dict(self._last_seen.get_minimums(expression))
        if not needs_proofs(expression, minimums):
            return minimums
        # In a random order, concurrent calls share the work.
        for name in _RANDOM.sample(list(minimums), len(minimums)):
            versions = minimums[name] = self._last_seen.select_versions([name])[name]
            if len(versions) > 1:
                proven: list[SavedVersion] = []
                for start in range(0, len(versions), PROOF_VERSION_COUNT):
                    batch = [*versions[start : start + PROOF_VERSION_COUNT], *proven]
                    call = _create_proof_call(service, name, batch)
                    proven = [(yield from self._begin_exchange(call).run_attempts())]
                minimums[name] = proven
        return minimums

    def reduce_backlog(self, segment: str) -> "Operation[None]":
        """Bound the versions of a segment that the client publishes, but does not query."""
        if versions := self._last_seen.claim_backlog(segment):
            call = _create_proof_call("writer", segment, versions).as_single_attempt()
            try:
                yield from self._begin_exchange(call).run_attempts()
            except RoostError as error:
                # The write does not depend on the proof. The next query reports a lost version.
                if error.code in ("version_expired", "version_not_found"):
                    self._last_seen.record_loss(segment, versions)


def _create_proof_call(
    service: Service, segment: str, versions: Sequence[SavedVersion]
) -> Call[SavedVersion]:
    def parse_version(body: Any) -> SavedVersion:
        tag = body.get("version_tags", {}).get(segment, "")
        return SavedVersion(parse_value(int, body["versions"][segment]), tag)

    minimums = {segment: versions}
    expression = require_versions(segment, minimums)
    # The count of one segment reads no ids.
    path, name = (
        ("/v1/count", "q")
        if service == "reader"
        else (f"/v1/segments/{segment}/version", "last_seen")
    )
    return Call(
        service,
        "GET",
        path,
        parse_version,
        {name: expression},
        minimum_versions=minimums,
        uses_check_timeout=True,
    )
