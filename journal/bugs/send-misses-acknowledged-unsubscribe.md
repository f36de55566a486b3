# The send recipes mailed ids that had unsubscribed

The manual listed it as a limit. An independent model tester showed it on b050df6: 11 of 11 ids were mailed after their unsubscribe was acknowledged.

**Cause.** The recipes checked the unpinned `opted-out`, which a reader may serve 2 s late.

**Fix.** Both use calls that existed.

- Python asks a writer for the list's version before each batch, and checks `opted-out@>=N`.
- The Java client has no writer. It asks for the version after the one that it got, until the answer is `version_not_found`, which rests on a new pointer read.
  On a busy list that may never come, so after 2 s it makes one plain check, which the freshness promise covers.

Waiting 2 s before each batch was rejected: it proves the same, but always takes the longest time.

**Tests.** `test_recipes.py` runs both recipes from the manual against real processes.

**Cost.** At least one store round trip for each batch of 1,000 ids. The Java sends check batches instead of single ids, and a Python send needs a writer throughout.
