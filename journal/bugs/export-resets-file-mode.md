# `roost export -o` made a private file readable

Found by an independent model tester, on b050df6.

**Symptom.** A file of mode 0600 had 0644 after an export, and the new content was not synced before the rename.

**Cause.** The temporary file had default permissions.

**Fix.** `OutputFile` writes a replacement in a private directory, gives it the old file's group, owner and mode, and syncs it. If the user may not assign the group, the group's permissions are dropped.
The first version of this fix [lost ACLs](export-widens-acl.md).

**Test.** `QueryCommandTest.exportKeepsTheModeOfTheFileThatItReplaces`. The sync was checked with strace.

**Cost.** One `fsync` for each export to a file.
