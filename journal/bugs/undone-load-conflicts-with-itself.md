# The conflict of an undone replacement named the load as its own competitor

The project's own notes had it as a lead.

**Symptom.** After a rollback, a repeat of the load `replace` failed with "base version 1 of a was replaced by load replace".

**Cause.** The repeat has its first start version, whose successor is its own undone version. The code `conflict` was right.

**Fix.** The message now says that a rollback has undone that version, as it does for other loads.

**Test.** `UpdateRulesTest.conflictOfAnUndoneReplacementNamesTheRollback`.
