# Disk caches used the reserve of a shared file system

**Found by** an independent model tester. Two readers left 3.5 MiB free instead of 64 MiB, for 6-7 s.

**Cause.** Each measured the free space once per plan, so both spent the same bytes.

**Fix.** `ExtentFiles` measures it before each file. Simultaneous writes can still take one file, 2 MiB, per other
reader.

**Test.** `DiskFaultTest.leavesTheReserveIfAnotherProgramWritesBetweenPlans`.

**Cost.** One file system query per file.
