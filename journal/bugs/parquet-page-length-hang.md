# A damaged Parquet page header hung the load

Found by an independent model tester.

**Symptom.** A page whose length reached one byte beyond its column chunk kept a core busy for ever. On a writer, it blocked
the segment's later additions.

**Cause.** Hardwood 1.0.1's fetch plan read 0 bytes per iteration at the chunk's end.

**Fix.** `ParquetPages` walks the pages itself, advances with every header and refuses a page beyond its chunk. See
[parquet-32-bit-dictionary-index.md](parquet-32-bit-dictionary-index.md).

**Test.** `ParquetReaderTest.anInvertedBitNeitherChangesAnIdNorHangs`.

**Cost.** None of its own.
