# After `repair --object none`, a replay with the original load ids failed

Found by an independent model tester.

**Cause.** That repair's tombstone counts as a rollback, so a repeated `--add --base 0` conflicts, and later additions find no segment.

**Fix.** The restore steps require new load ids in that case, with which the tester's control passes. No code changed.
