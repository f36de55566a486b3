# `roost export -o` gave an ACL's mask to the file's group

Found by an independent model tester, in the review of [the fix for file modes](export-resets-file-mode.md).

**Symptom.** A private file with one more reader in its ACL became 0640 without an ACL.

**Cause.** With an ACL, a mode's group bits are its mask, and only the mode was copied.

**Fix.** Java has no view of POSIX ACLs, but `Files.copy` transfers extended attributes. If the group may read the file and others may not, the replacement starts as a copy of it.

**Test.** `QueryCommandTest.exportKeepsTheExtendedAttributesOfAFileThatIsNotPublic`. The tester's script checked a real ACL.

**Cost.** Such an export first copies the old file.
