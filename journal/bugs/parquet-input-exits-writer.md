# A small Parquet body exhausted a writer's heap

Found by an independent model tester.

**Symptom.** The writer exited after 12 concurrent PUTs of a 460-byte file with long `DELTA_BYTE_ARRAY` strings, or after one
with 150 MB of pandas metadata.

**Cause.** Shared prefixes could expand far beyond the load's reservation. The JSON tree of the metadata was not reserved.

**Fix.** A chunk with that encoding reserves 64 bytes per value, and a page's values may expand only to the chunk's
reservation. pandas metadata over 256 KiB is not parsed, so such a file needs `--column`. A parsed footer's size remains an
estimate.

**Test.** `ParquetReaderTest.limitsTheExpansionOfSharedPrefixes` and `doesNotParseLongPandasMetadata`.

**Cost.** Fewer `DELTA_BYTE_ARRAY` parts decode at a time. That was not measured. Their strings may be refused if they
average over 64 bytes.
