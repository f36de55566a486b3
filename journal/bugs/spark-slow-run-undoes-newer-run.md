# A slow `write_segment` replaced versions that were published during its job

Found by an independent model tester, in 0.6.0.

**Symptom.** A run with a slow task finished after a later run, and dropped 100 of that run's ids.

**Cause.** The recipe passed no start version, so the load started when the job had ended.

**Fix.** It reads the version before the job, and keeps it in the name of its marker for repeats. The function cannot know how old a cached frame is, so such a caller passes `start_version`.

**Test.** `test_a_spark_run_undoes_no_version_that_was_published_during_its_job` in `tools/pipelines`.
