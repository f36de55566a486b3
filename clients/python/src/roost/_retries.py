"""The delays and the deadline of one call's retries, on either protocol."""

import random
import time

from .errors import RoostError

_INITIAL_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_EXPONENT = 5


class Retries:
    def __init__(self, timeout: float) -> None:
        self._timeout = timeout
        self._first_failure_time = 0.0
        self._failure_count = 0
        self._errors_by_code: dict[str, RoostError] = {}

    def compute_delay(
        self, error: RoostError, server_count: int = 1, skips_backoff: bool = False
    ) -> float:
        """Return the seconds until the next attempt, or raise `error` with the others' messages.

        The backoff begins when there has been a failure for each of `server_count` servers.
        """
        if error.retry_after is None:
            raise self._add_earlier_errors(error)
        if not self._failure_count:
            self._first_failure_time = time.monotonic()
        self._errors_by_code[error.code] = error
        self._failure_count += 1
        exponent = min(self._failure_count - server_count, _MAX_BACKOFF_EXPONENT)
        backoff = 0 if exponent < 0 or skips_backoff else _INITIAL_BACKOFF_SECONDS * 2.0**exponent
        delay = max(error.retry_after, backoff) * random.uniform(1, 1.5)
        if time.monotonic() + delay >= self._first_failure_time + self._timeout:
            raise self._add_earlier_errors(error)
        return delay

    def extend_deadline(self, seconds: float) -> None:
        self._timeout += seconds

    def _add_earlier_errors(self, error: RoostError) -> RoostError:
        for code, earlier in self._errors_by_code.items():
            if code != error.code:
                error.message += f"; an earlier attempt failed with {earlier}"
        return error
