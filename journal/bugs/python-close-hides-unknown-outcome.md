# Closing a Python client during a load raised `RuntimeError`, and the load committed

**Found by** an independent model tester, on 0.6.0. Leaving `async with` beside a running task was enough.

**Cause.** The pool raised outside the load, through [the exit that skipped it](python-exit-does-not-cancel.md).

**Fix.** A closed pool's refusal is the outcome of an attempt that was not sent. A load with an earlier open attempt cancels itself, and a closed client still sends that one request.
Without that exception, a task that is cancelled and whose client is closed could report nothing. A call that has sent nothing still raises `RuntimeError`.

**Tests.** `test_a_close_at_any_request_leaves_no_write_open`, `test_a_cancellation_or_close_at_any_await_leaves_no_write_open`.

**Cost.** One connection can open after `close`, for the cancellation.
