# Many cached versions of one segment overflowed the cache thread's stack

An independent model tester suspected it from the code. It was reproduced in a unit test only, with 35,000 versions and a reader's stack of 512 KiB.

**Cause.** `VersionIndex` inserted into and removed from a segment's list of versions by recursion. Queries that pin old versions can make that list as long as the index's budget allows.

**Fix.** Both are loops. A lookup of an old version still walks the list.

**Test.** `VersionIndexTest`.
