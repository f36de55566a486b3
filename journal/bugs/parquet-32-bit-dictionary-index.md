# A Parquet file of 40,000 ids was published as one id

Found by an independent model tester.

**Symptom.** fastparquet writes dictionary indexes of 32 bits for a column with 32,767 or more categories. Every row loaded
as the first entry, with exit code 0 and the right row count.

**Cause.** Hardwood 1.0.1 computes the mask `(1 << bitWidth) - 1`, which is 0 for 32.

**Fix.** Roost uses Hardwood 1.1.0, whose decoders handle that width and check a page's counts and lengths before they
allocate.

The first attempt used its public `ColumnReader`, and failed twice. The release was expected to fix LZ4 too, but the Spark
file still loaded wrong ids, and the public API can replace a codec only by reflection. Then a comparison with pyarrow showed
that it refused 199 of 482 fastparquet files, although all unit tests passed: fastparquet appends 8 zero bytes to a page, and
writes an empty list of row groups without an element type.

So `ParquetPages` walks the pages itself and calls Hardwood's internal `PageDecoder`, and `ParquetFile` reads the footer. An
upgrade of Hardwood may break the build, and needs `ParquetReaderTest` and `.ci/checks/input-files`. Hardwood 1.1.0 also
drops an invalid DECIMAL annotation with only a warning, so Roost refuses a column that has a scale but no type.

The comparison used generated files with random types, codecs, encodings, page versions, page sizes and row group sizes, and
0 to 300,000 rows. It compared the row count, the cardinality and a hash of the ids with pyarrow 25.0.0.

| Writer | Files | b050df6 | Public reader, with Roost's LZ4 | Now |
| --- | ---: | --- | --- | --- |
| pyarrow 25.0.0 | 1,500 | Equal | Equal | Equal |
| fastparquet 2025.12.0 | 482 | 21 wrong | 199 refused | Equal |
| DuckDB 1.5.1 | 498 | Equal | Equal | Equal |
| Polars 1.44.2 | 500 | Equal | Equal | Equal |
| Spark 4.1.2 | 1,889 | 19 refused | Equal | Equal |

pyarrow cannot read two further DuckDB files, for which Roost returns DuckDB's ids.

**Test.** `ParquetReaderTest.readsDictionaryIndexesOf32Bits`, and `readsThePaddedPagesAndEmptyFilesOfFastparquet` for the
failed attempt.

**Cost.** One thread at a time fetches and decodes a part's pages; only adding ids to the set is parallel.
`InputReader.readPath` took these seconds in a new JVM on 4 cores of a busy machine, alternating the builds. The loss will be
larger with more cores, and for an `s3://` part with many row groups; neither was measured.

| Input, snappy | b050df6 | Now |
| --- | --- | --- |
| 60 million integers | 1.67, 1.64, 1.65 | 1.84, 2.28, 2.26 |
| 20 million strings | 1.47, 1.21, 1.42 | 2.54, 2.35, 2.50 |
| 25 million integers in one page | 1.82, 1.84, 1.76 | 1.21, 1.60, 1.17 |
