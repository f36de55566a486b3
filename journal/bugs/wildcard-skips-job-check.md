# A wildcard skipped the check of Spark's jobs

An independent model tester found it before a release, while testing [that check](partial-export-loads.md). `out/part-*` made each part an input of its own, and only directories were checked, so half of an unfinished job replaced a segment.

Two or more named local parts now get the checks of their directory. A single part, and `s3://` objects, for which no shell expands a wildcard, still load as named.

Test: `ExportListingTest.sparkPartsThatAWildcardNamesNeedOneFinishedJob`.
