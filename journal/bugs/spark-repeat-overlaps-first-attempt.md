# A repeat of `write_segment` made its running first attempt publish a quarter of the ids

An independent model tester found it before a release, in [the fix for failed jobs](spark-retry-publishes-partial-export.md). That took a directory without a marker for a failed job's, and overwrote it.
If the job was still running, its finished tasks were gone, and it committed the last one with a `_SUCCESS`: 25,000 of 100,000 ids, with exit code 0.

The recipe cannot know whether an attempt is dead, so it no longer needs to. Each job writes its own subdirectory and then a marker, nothing is deleted, and every attempt publishes the job with the oldest marker.
A row count from `observe` would only have turned the loss into a failure of both attempts.

**Cost.** The parts of failed jobs stay until the run's directory is deleted.

**Test.** `test_a_repeated_spark_run_leaves_the_parts_of_a_running_job` in `tools/pipelines`.
