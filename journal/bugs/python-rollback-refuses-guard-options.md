# Python's rollback and deletion failed with a guard's option

**Found by** an independent model tester, on 0.6.0. `LoadOptions(allow_empty=True)` gave "Unknown parameter".

**Cause.** The client sent every option that was set, and these two routes have no input to guard.

**Fix.** `allow_empty` and `allow_removals` only permit something, so they are dropped. `expect_rows` and `as_of` demand something that cannot be checked, so they raise `ValueError` before any request.
Accepting the parameters on the writer was rejected: it would ignore them silently for HTTP callers too.

**Tests.** `test_parameters.py`. **Cost.** None.
