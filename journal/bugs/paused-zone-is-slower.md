# A paused zone has a higher p99 than in 0.6.0 (open)

**Found** in [the last runs of `peak-local`](../decisions/restart-under-load.md#results). The worst 10 s had a p99 of 102, 11 and 21 ms, against 13, 8.0 and 12. No check failed, and p99 was back within 7 s.

**Cause.** Unknown. Two changes for [`dense`](../decisions/dense-recovery.md) are the suspects: clients hedge later and less, and hedges no longer keep a standby's pages in memory.
The ratios to the echo also rose at [`peak`](../decisions/peak-recovery.md), between a run before those changes and one after them.

**Not attempted.** It depends on the machine's speed, so only the benchmark shows it.
