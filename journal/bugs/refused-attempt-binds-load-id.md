# A refused load keeps its start (kept on purpose)

Found by an independent model tester, in the review of [the fix for late starts](../decisions/load-start.md).

**Symptom.** After `guard_refused`, the same load id fails with a corrected iterator, a `base` or a newer `start_version`.

**Cause.** Every attempt of a load id has the first one's start, ids and guards. Otherwise a repeat could undo a later addition.

The corrected load needs a new load id, as the changelog says.
