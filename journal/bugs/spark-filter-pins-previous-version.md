# `filter_by_segment` could pin the version before its job's own freeze

**Found by** an independent model tester, while the bugs of 0.6.0 were being fixed. The whole job was then filtered by the previous run's audience.

**Cause.** The recipe pinned what a new client read, which may be 2 s old.

**Fix.** It pins the version of `NAME@latest`, so the caller passes nothing.

**Test.** `test_the_spark_filter_pins_the_latest_version`. **Cost.** One store read for each job.
