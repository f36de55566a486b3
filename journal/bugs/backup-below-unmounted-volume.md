# A backup below an unmounted volume succeeded (fixed for volumes in `/etc/fstab`)

Recorded as the remainder of [a mistyped location](backup-url-typo-writes-local-directory.md), which an independent model tester had found.

**Symptom.** With `/mnt/nas` not mounted, `--to /mnt/nas/roost` created that directory on the root disk, and exited with 0.

**Cause.** The directory alone looks like the target of a first backup.

**Fix.** The machine knows the rest. A backup is refused if `/etc/fstab` has a mount point above the directory and `/proc/self/mounts` lacks it. That covers a first backup too. Restores and repairs still read such a directory.

**Rejected.** Requiring an existing directory: the manual's first backup creates it, and a mount point always exists. Remembering the location on the machine: starting over in an emptied directory would be refused, and jobs change machines. Remembering it in the store: a backup may only read there.

**Remainder.** Of a volume that a script or a systemd unit mounts, the file system shows nothing while it is absent.

**Tests.** `MountTableTest`; `BackupKnownIssuesTest.expectedFailureABackupBelowAnUnconfiguredMountPointFails`.
