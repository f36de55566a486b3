# A repeat needed the previous version's record

Found by an independent model tester, on b050df6.

**Symptom.** With one old record missing, every redelivery of the next version's addition got `outcome_unknown`.

**Cause.** `PointerTransaction` read its base's record even for a load id that had won.

**Fix.** A repeat does without that record. It also does without its own, if its load key exists.

**Test.** `RepeatAfterRestoreTest.aRepeatNeedsNeitherItsOwnNorThePreviousVersionsRecord`.

**Cost.** None.
