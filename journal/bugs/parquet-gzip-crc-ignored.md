# A gzip Parquet page's checksum was ignored

Found by an independent model tester.

**Symptom.** On a host without libdeflate, a page with one inverted bit loaded another id.

**Cause.** Hardwood 1.0.1's fallback decoder skipped the gzip trailer.

**Fix.** Hardwood 1.1.0 checks it, and Roost uses that decoder on every host. Page CRCs are verified for data and dictionary
pages. See [parquet-32-bit-dictionary-index.md](parquet-32-bit-dictionary-index.md).

**Test.** `ParquetReaderTest.anInvertedBitNeitherChangesAnIdNorHangs` inverts every bit of two files.

**Cost.** libdeflate is no longer used. The effect on speed was not measured.
