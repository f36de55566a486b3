# The disk tier's tests depended on the disk's speed

We saw three of them fail and `DiskMissTest` hang beside a benchmark, and all pass on the rerun. They stop the tier's clock, but `AsyncIo` reports a stall after 50 ms on the kernel's, which cancels the read.
That this caused those failures is an inference: it is the only real time in their path, and we did not reproduce them.

`ReadPool.reportStall` now also requires 50 ms on its own clock. In a reader that always holds, because the batch starts before its system call.

**Test.** `ReadPoolTest`, which is also the first test of a stall.
