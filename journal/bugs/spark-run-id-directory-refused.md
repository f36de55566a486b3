# `write_segment` was refused for a directory such as `run_id=17`

An independent model tester found it. The recipe named no column, so the directory could have held the ids, and the load failed after the whole job. So did a `file://` directory, and one with two slashes.
It now names its column, and passes the path as Hadoop has normalized it.

**Test.** `test_a_repeated_spark_run_leaves_the_parts_of_a_running_job` in `tools/pipelines`.
