# pandas' Parquet file without rows was refused

Found by an independent model tester, in 0.6.0.

**Symptom.** One empty part failed a whole export with "has the type UNKNOWN". `NaN` in a frame's `attrs` failed with a JSON error.

**Cause.** pandas writes an empty `object` column with the null type, and the type was checked before the row count. Python's JSON allows `NaN`.

**Fix.** A file without rows must have the column, of any type. The metadata is parsed with non-numeric numbers allowed.

**Test.** `PartLayoutTest.readsAnEmptyFrameAndNanInTheMetadata`.
