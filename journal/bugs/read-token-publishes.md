# The read token could publish

Found by an independent model tester, on b050df6.

**Symptom.** A writer with `--metrics-token-file` started although its publishing token equalled `ROOST_TOKEN`.

**Cause.** That option replaced the environment's read tokens in the comparison.

**Fix.** The writer compares with both, at its start and for each request, so a later edit of `ROOST_TOKEN_FILE` is covered too.

**Test.** `WriterCommandTest.refusesToPublishWithReadToken`.

**Cost.** A writer whose `ROOST_TOKEN_FILE` is unreadable no longer starts, even with that option.
