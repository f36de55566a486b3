# A repeated policy change was acknowledged without its settings copy

Found by an independent model tester.

**Symptom.** `roost policy` died between its two writes, and its repeat exited with 0. After the pointer was lost, `roost repair` restored the old policy without a warning.

**Cause.** `Publisher.updatePolicy` wrote the copy only after its own write of the pointer.

**Fix.** It also writes a copy that is missing or outdated. Showing a policy uses `readPolicy`, so it still writes nothing.

**Test.** `PolicyRepeatTest`.

**Cost.** Up to three requests in such a repeat.
