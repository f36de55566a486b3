# The Spark recipe failed for a directory with a time in its name

An independent model tester found it before a release, while testing [the marker of a finished job](spark-retry-publishes-partial-export.md). Hadoop's glob parses each component of a path as a URI, so a colon failed it.

The recipe now lists the directory.

Test: `test_a_repeated_spark_run_replaces_the_parts_of_a_failed_job`, whose directory has a colon.
