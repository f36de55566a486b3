# The Java send recipe missed an unsubscribe after a restore

Found by an independent model tester, in the review of [skipped version numbers](whole-bucket-restore.md).

**Symptom.** For under 2 s after a list's first version since a restore, `checkOptOuts` returned false for an acknowledged unsubscribe.

**Cause.** It takes `version_not_found` for `@>=V+1` as proof that V is current. A skipped V+1 got the same code.

**Fix.** A skipped minimum gets `version_expired`, on which the recipe waits out the 2 s.

**Test.** `SkippedVersionTest.refusesEveryConstraintOnASkippedNumber`.

**Cost.** Existing copies of the recipe fail once instead.
