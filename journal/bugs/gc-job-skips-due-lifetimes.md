# `roost gc` reached due segments only at random

An independent model tester ran three `roost gc` jobs on 3,040 segments, after which 12 of 40 segments still had their expired update ids.
The deadlines of idle segments were only in a collector's memory, and a new process reads 1,024 random pointers.

A collector now stores a segment's next deadline as the empty key `gc/<segment>/due-<second>`, in a prefix that it lists anyway. A new process reads the pointer once that time has passed, and judges it as before.
Auditing every segment in each job was the alternative: at the audit's 300 requests a second, a million segments would take hours.

The cost is one key for each segment with update ids or an expiry, written again when it passes.
A segment gets its first mark when a collector reads its pointer, as it does to delete a replaced version. My first fix stopped there, and the tester's script still failed,
because its update retention ended before that. A policy change of either lifetime now writes a mark that is due at once.
A segment that has been idle since an upgrade or a restore, or has only one version, still waits for an audit.

Test: `LargeCollectionTest.aNewCollectorReachesEveryIdleSegmentWhoseLifetimeHasEnded`.
