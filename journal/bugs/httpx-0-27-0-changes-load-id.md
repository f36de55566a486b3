# With httpx 0.27.0 the Python client sent another load id

**Found by** an independent model tester, on 0.6.0. The load id `08%3A00` reached the writer as `08:00`, so `cancel_load` missed the load, and a redelivery from another client added a removed id again.

**Cause.** That release leaves a percent sign in `params` unescaped, and CI ran only the newest httpx.

**Fix.** The client encodes its queries itself. A higher lower bound would also have worked, but the client needed its own encoding for [wide expressions](python-wide-count-too-long.md).

**Tests.** `test_a_parameter_is_decoded_as_its_text`. `.ci/checks/python` repeats the request tests with the lowest httpx that `pyproject.toml` allows.

**Cost.** One more package installation and test run in that check.
