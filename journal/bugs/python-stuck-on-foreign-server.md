# The Python client never left a failing server

Found by an independent model tester, on b050df6.

**Symptom.** After a reader of another installation had taken an address, every call of the clients that used it raised `unauthenticated`, although their other reader was healthy.

**Cause.** The client moved to the next server only for errors that it retries.

**Fix.** It also moves on after `unauthenticated`, `invalid_response`, `internal` and `corrupt_data`. That one call still fails, as the manual says.

**Test.** `test_failures.py::test_the_next_call_leaves_a_failing_server`.

**Cost.** None.
