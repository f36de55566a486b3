# A restore that was killed at its end lost its replay table

Found by an independent model tester.

**Symptom.** The store was open, but nothing had been printed, and the next run refused the prefix as not empty.

**Cause.** The last write replaces the restore's id with the version floor.

**Fix.** `guard/restore-id` keeps the id. While every segment still has the backup's version and no other exists, another run prints the same report, and writes the audit if it is missing.

**Rejected.** Repeating the report at any time. An operator who wants to restore over a used store would get exit code 0 and no change.

**Test.** `RestoreTest.aRestoreThatWasInterruptedAfterItsLastStepRepeatsItsReport`. `refusesAPrefixThatIsNotEmpty` now uses restored stores that have had a load.
