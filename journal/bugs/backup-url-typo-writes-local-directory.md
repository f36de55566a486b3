# A mistyped URL became a local directory

Found by an independent model tester.

**Symptom.** `--to s3:/backups/roost` exited with 0, and wrote the backup to `./s3:` in a job's container.

**Cause.** Anything without `://` was a path.

**Fix.** A location is refused if its first component has a colon, if it has a component `s3:`, if it starts with `~`, a quote or white space, or if it ends with white space. `./a:b` is still a directory.

**Remainder.** A path [below an unmounted volume](backup-below-unmounted-volume.md) was still created.

**Test.** `AdminCommandTest.aMistypedLocationIsNoDirectory`.
