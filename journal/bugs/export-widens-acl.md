# `roost export -o` gave an ACL's mask to the file's group

Found by an independent model tester, in the review of [the fix for file modes](export-resets-file-mode.md).

**Symptom.** A private file with one more reader in its ACL became 0640 without an ACL.

**Cause.** With an ACL, a mode's group bits are its mask, and only the mode was copied.

**Failed attempt.** `Files.copy` transfers extended attributes, so the replacement of a file that was not public started as a copy of it. A second
tester showed that a public file still lost its ACL, and that a file without one gained its directory's default ACL.

**Fix.** `AccessControlLists` copies the ACL, or its absence, with `getxattr` and `setxattr`.

**Test.** `OutputFileTest`. The tester's script also checked a default ACL.

**Cost.** Up to three system calls for an export.
