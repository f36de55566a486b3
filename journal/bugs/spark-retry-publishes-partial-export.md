# A repeated `write_segment` published the parts of a failed job

Found by an independent model tester, in 0.6.0.

**Symptom.** With Hadoop's committer 2, a task failed, the scheduler repeated the run, and the recipe published 75,000 of 100,000 ids.

**Cause.** `mode("ignore")` skips the job whenever the directory exists.

**Fix.** The recipe creates a marker after the job, and overwrites a directory without one. `_SUCCESS` would not do: it can be turned off, and cannot keep the [start version](spark-slow-run-undoes-newer-run.md).
Always overwriting was rejected, because the repeat of a published load would then have other content. Copies of the old recipe are [refused](partial-export-loads.md).

**Test.** `test_a_repeated_spark_run_replaces_the_parts_of_a_failed_job` in `tools/pipelines`.
