"""The outcome of a policy change, across its attempts. No network I/O.

Every attempt names the same revision, so at most one is applied, and none after another change.
"""

from dataclasses import dataclass, replace

from ._call import Call
from ._exchange import BeginExchange, Operation
from .errors import ConflictError, RoostError, convert_settled_failure
from .results import Policy


@dataclass(frozen=True)
class PolicyChange:
    """A change of the `values` that are not None."""

    read_call: Call[Policy]
    values: dict[str, float | None]
    revision: int | None

    def run_change(self, begin_exchange: BeginExchange) -> Operation[Policy]:
        revision = self.revision
        if revision is None:
            revision = (yield from begin_exchange(self.read_call).run_attempts()).revision
        empty_change = replace(self.read_call, method="PATCH", parameters={"revision": revision})
        exchange = begin_exchange(
            replace(empty_change, parameters={**empty_change.parameters, **self.values})
        )
        try:
            policy: Policy = yield from exchange.run_attempts()
        except ConflictError:
            # An earlier attempt, or a balancer's copy, may have replaced the revision.
            try:
                policy = yield from begin_exchange(self.read_call).run_attempts()
            except Exception as failure:
                raise _create_unknown_error(revision, failure) from failure
            if not self._is_applied(policy, revision):
                raise
        except GeneratorExit:
            raise
        except BaseException as failure:
            if not exchange.may_have_published:
                raise
            exchange.skip_server()
            try:
                # It replaces the revision, which ends every attempt of this change.
                yield from begin_exchange(empty_change.as_cleanup()).run_attempts()
            except Exception:
                if isinstance(failure, Exception):
                    raise _create_unknown_error(revision, failure) from failure
            raise convert_settled_failure(failure) from failure.__cause__
        return policy

    def _is_applied(self, policy: Policy, revision: int) -> bool:
        return policy.revision == revision + 1 and all(
            value in (None, getattr(policy, name)) for name, value in self.values.items()
        )


def _create_unknown_error(revision: int, failure: Exception) -> RoostError:
    message = f"repeat update_policy with revision={revision}: {failure}"
    return RoostError("outcome_unknown", message)
