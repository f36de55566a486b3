# A rollback with its target's load id did nothing

Found by an independent model tester, on b050df6: `roost rollback --load-id` with the id of the target's own load exited with 0 and published nothing.

**Cause.** Any version with the target's content counted as this rollback's earlier attempt.

**Fix.** It must also be a rollback, and follow the target. Otherwise the load id is reused, which is `invalid_argument`.

**Test.** `RepeatAfterRestoreTest.aRollbackIsNoRepeatOfTheLoadThatItCopies`.

**Cost.** None.
