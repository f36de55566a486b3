# Spark's LZ4 Parquet files loaded wrong ids

Found by an independent model tester.

**Symptom.** Of 4,700 Spark parts, 173 were refused and one loaded 20 wrong ids.

**Cause.** Hardwood's decoder copies a block whose compressed and uncompressed lengths are equal, although Hadoop's framing
has no stored blocks. It also tries a raw block first, and rejects a frame of several blocks. Version 1.1.0 was expected to
fix this, but has all three mistakes.

**Fix.** `ParquetLz4Decompressor` reads the framing and calls lz4-java for each block. Only a page that is not valid framing
is read as one raw block, which other writers put under the same codec.
[parquet-32-bit-dictionary-index.md](parquet-32-bit-dictionary-index.md) has the design and the comparison with pyarrow.

**Test.** `ParquetReaderTest.readsLz4InHadoopFraming`.

**Cost.** Roost maintains the framing.
