# Idle connections kept the table of their largest burst

**Found by** an independent model tester. A 512 MiB reader ran out of heap with about 3,400 idle native connections that
each had had one burst of 3,200 misses.

**Cause.** The table of a `HashMap` never shrinks, and no budget covers an idle connection.

**Fix.** `PendingWork` copies its map when it has fallen to a quarter of its peak, so one slow request cannot retain the
table. `FillSession` replaces its empty queue, and the Java client's `ReaderConnection`, which readers use for their
peers, shrinks its map and queues on its timer.

**Test.** `PendingWorkTest`. The other two changes have no test of their own.

**Cost.** An amortized constant time per request, not measured.
