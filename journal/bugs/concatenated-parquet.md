# Concatenated Parquet files loaded only the first file's ids

Found by an independent model tester.

**Symptom.** `cat part-*.parquet | roost publish NAME - --format parquet` published half of the ids of two parts with equal
row counts.

**Cause.** The last footer's offsets addressed the first file's pages.

**Fix.** `ParquetFile.checkSingleFile` computes the gap between the last byte that the footer refers to and the footer. If
other files precede the last, it starts no further into the input than that gap, so that range is searched for Parquet's
signature. A gap alone is not refused, since a footer may omit the length of a Bloom filter.

**Test.** `ParquetReaderTest.refusesConcatenatedFiles`.

**Cost.** A valid file with a gap has that many more bytes read.
