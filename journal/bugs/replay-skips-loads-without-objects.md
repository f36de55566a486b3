# The replay after a restore skipped loads whose objects the copy lacked

Found by an independent model tester, after [the steps changed](replay-repeats-copied-loads.md).

**Symptom.** A segment that was created during the copy stayed deleted, and the load of a truncated object was not repeated.

**Cause.** The steps skipped every load that the history showed, also after a repair had selected an earlier object or none.

**Fix.** They now skip only up to the selected object. `--object none` also puts all earlier numbers in the gap if the latest object is missing.
The number of a truncated object stays outside it, since [it may have been served](repair-skips-served-versions.md): that repair counts as a rollback.

**Test.** `VersionGapTest.repairWithoutAnyObjectSkipsEveryVersion`, and the tester's script with the new rule.
