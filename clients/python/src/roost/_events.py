"""The outcome of a batch of events, across its attempts. No network I/O."""

from dataclasses import dataclass

from ._call import Call
from ._exchange import BeginExchange, Operation
from ._proofs import VersionProver
from .errors import OutcomeUnknownError
from .results import EventResult


@dataclass(frozen=True)
class EventBatch:
    """It has no load id, so only a repeat can settle it."""

    segment: str
    call: Call[EventResult]

    def run_batch(
        self, begin_exchange: BeginExchange, prover: VersionProver
    ) -> Operation[EventResult]:
        yield from prover.reduce_backlog(self.segment)
        exchange = begin_exchange(self.call)
        try:
            result: EventResult = yield from exchange.run_attempts()
        except Exception as failure:
            if exchange.may_have_published:
                message = f"repeat publish_events with the same events: {failure}"
                raise OutcomeUnknownError(message, "", None) from failure
            raise
        return result
