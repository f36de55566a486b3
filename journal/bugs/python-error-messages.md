# Python hid earlier failures, and leaked an httpx exception

The project's earlier notes recorded both.

**Symptom.** A call that got `store_unavailable` for 30 s and then met a dead server reported only `unreachable`. An expression that was too long for a URL raised `httpx.InvalidURL`.

**Cause.** `Exchange` kept only the last error, and converted only `httpx.RequestError`.

**Fix.** The message ends with the latest failure of each other code. A URL that httpx refuses, at over 65,536 characters after encoding, is `invalid_argument`.

**Tests.** `test_failures.py::test_an_error_names_the_failures_of_earlier_attempts` and `test_an_overlong_expression_is_an_invalid_argument`.

**Cost.** None.
