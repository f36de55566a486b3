# `repair`, `gc` and `verify` ignored an unconfirmed restore

Found by an independent model tester.

**Symptom.** After a restore in place, publishes were refused, but `repair --object` published a version under a lost one's number. `verify` passed,
and `gc` collected in a bucket whose restore might not have ended.

**Cause.** Only the publish protocol called [the restore guard](whole-bucket-restore.md), and a repair writes the pointer itself.

**Fix.** All three check the guard without writing. A repair that publishes also uses the version floor. `rebuild-catalog` now confirms before it
rebuilds: a rebuild fails with over 4,096 damaged pointers, which could otherwise never be repaired.

**Test.** `VersionGapTest.unconfirmedRestoreIsNeitherRepairedNorCollectedNorVerified`. Two tests of `StoreInspectorTest` write every key again, which for
`guard/origin` is a restore, and now confirm that.

**Cost.** Two or three GETs for each command and collection.
