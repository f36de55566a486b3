# The restore steps published a failed load

Found by an independent model tester.

**Symptom.** A copy held only the object of a new segment's failed first load. The steps passed it to `repair --object` and skipped the acknowledged load of that number.

**Cause.** They said to pass the first listed key, although `repair` labels this one as from a failed load.

**Fix.** They exclude such keys. No code changed, and the new steps were not run for this case.
