# zstd windows were outside the memory budget

Found by an independent model tester.

**Symptom.** With `zstd --long`, 48 concurrent uploads took a writer to 6.1 GiB, and 8 parts took `publish` to 1.7 GiB.

**Cause.** Each native decoder allocated a window of up to 128 MiB, which nothing reserved.

**Fix.** `ZstdStream` reads each frame's window length from its header, since concatenated frames may differ, and leases it
first. The parts of one load share 192 MiB, and their peak counts toward the load's memory class. In one run each, the writer
then peaked at 1,194 MiB and answered all 48 uploads, and `publish` at 1,230 MiB.

**Test.** `InputMemoryTest.theWindowOfEveryZstdFrameIsReservedAndLargeOnesDoNotOverlap`.

**Cost.** A load reads parts with 128 MiB windows one at a time, and a writer runs at most three such loads.
