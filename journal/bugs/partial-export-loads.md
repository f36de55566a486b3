# The parts of an unfinished Spark job, or of two jobs, replaced a segment

Found by an independent model tester, in 0.6.0.

**Symptom.** Two of a job's four parts without `_SUCCESS` published half of the ids. Two jobs' parts in one directory published their union.

**Cause.** `_SUCCESS` counted only as a manifest or beside a staging directory, and nothing read the job id in a part's name.

**Fix.** `SparkJobs` requires a `_SUCCESS` for each part with a job id, in its directory or above its partitions, and one job id in each directory. If several jobs may share the marker, no part may be newer than it.
`--skip-job-check` accepts the parts, and so does `--expect-rows`, which checks them better.

**Rejected.** Comparing times for a single job: `aws s3 sync` and `cp` write `_SUCCESS` before the parts, so most large copies would be refused. Requiring consecutive part numbers: empty partitions write none.
So a running copy that already has its marker still loads, as do parts whose names have no job id.

**Cost.** Appended directories, and jobs that write no marker, need the option.

**Tests.** `ExportListingTest.sparkPartsNeedOneFinishedJob`, `aSuccessMarkerDoesNotCoverTheLaterJobOfAnotherPartition` and `PublishAllCommandTest.acceptsAnUnmarkedSparkExportOnlyWithTheOption`.
`ExportListingTest.expectedFailureACopyInProgressWithItsSuccessMarkerIsRefused` shows the running copy.
