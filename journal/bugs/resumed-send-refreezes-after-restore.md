# After a restore, a resumed send froze another audience

**Found by** an independent model tester, on 0.6.0. The restored store did not know the freeze's load id, so the resume evaluated the expression again, and applied the old progress to new parts. 100 recipients were skipped silently.

**Cause.** The recipe trusted the store to remember its audience.

**Fix.** `progress` holds the audience's version and tag, and the parts' ranges. A resume never freezes again. It continues if the backup has the audience, and fails otherwise.

**Test.** `test_restores_a_backup` resumes one send of each kind. **Cost.** `progress` has other keys, so a running send must finish with the old recipe.
