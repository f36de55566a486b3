# An admitted scan waited for 10 s and was then refused

**Found by** a model's reading of the admission code.

**Symptom.** While seven large parts of other readers' counts ran on a reader, its own count failed with `overloaded` after 10.1 s,
when its peers had begun their parts. Three of the ten other counts were refused after 10-11 s too.

**Cause.** Admission reserved only `scan_requests`. Each local scan later queued for `running_scans`, and each of its passes for
`scan_windows`, with the delay limit of a forwarded part.

**Fix.** Before any work, a request waits up to 2 s for `running_scans`. A page keeps that reservation. A count, split or export
returns it at once, because coordinators that held it could wait for each other's parts. The request's later waits have no limit.
They end, since a running scan never waits for another reader's part. A forwarded part is still refused after 10 s and redone elsewhere.

On the same three readers the count and a split were then refused after 2.1 s, and no request later than that.

With 24 callers of 720 MB counts for 25 s and reads that took 800 ms, 11b557a refused 35 counts after a wait of 10 s, at up to 30 s.
Now every refusal came within 4.3 s, which is the wait for two budgets. The slowest admitted count took 120 s, against 41 s.

**Tests.** `busyCoordinatorRefusesAfterTwoSecondsAndBeforeAnyWork` and `countThatHasBegunAndAForwardedPartAreNeverRefused` in `DistributedCountTest`.

**Cost.** A reader that runs seven large scans refuses a large count even if peers hold all its data. In a sustained overload,
smaller scans can pass an admitted one that needs most of a budget until its caller's timeout. Beside seven running exports, a page of
a million ids was refused after 2 s in one run, where 11b557a had answered it.
