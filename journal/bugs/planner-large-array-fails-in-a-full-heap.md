# A planner with a full heap exits when it allocates a large array (open)

The [stress test](../decisions/stress-test.md) found it, with seed 507 and `--duration 9m` on four cores. The planner exited with `OutOfMemoryError` after about six minutes of load.

**Evidence.** The heap dump had 83 MiB, which is within the budgets' 84. An allocation of 2,524 KiB failed after three degenerated collections, and the process exited after the next full one, with 13.6 MiB free.
So the budgets held, but the collector found no ten adjacent regions for that thread.

**Probable cause.** The size matches the histories of 40,000 rated segments, which `RateEstimator` keeps in one array. It copies that array to grow it and for each save, and a save had just failed. The allocating stack was not read.

No fix was attempted, for lack of time. The next step is to keep the histories and the `SegmentIndex` in pages of under 256 KiB, and to charge the copy.
It has no test but that run, because it depends on the collector's timing.
