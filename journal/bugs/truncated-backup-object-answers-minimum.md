# A truncated object in a backup left its version out of the gap

Found by an independent model tester. 9157ec8 has it too.

**Symptom.** A restored copy had a truncated object of its latest version 3. After `repair --object` with version 2's, `@>=3` was answered without the id that version 3 had added.

**Cause.** The repair [extended the gap only for a missing object](repair-skips-served-versions.md).

**Fix.** An object of the wrong length counts as missing.

**Still open.** Damaged bytes of the right length look like damage after the restore, where the longer gap would refuse running clients. The restore steps say to delete such an object first.

**Tests.** `VersionGapTest.repairSkipsTheVersionWhoseObjectTheCopyTruncated`, and an expected failure for a corrupted object.

**Cost.** One LIST in such a repair. An object that is truncated after the restore now refuses running clients after the repair, as a deleted one does.

[A later change](../decisions/failed-read-is-no-rollback.md) ended the losses described here, and replaced the `expectedFailure` tests.
