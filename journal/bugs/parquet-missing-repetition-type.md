# fastparquet's `has_nulls="infer"` was refused or misread

Found by an independent model tester.

**Symptom.** Most such files were refused. The ids 4, 266, 300, 400, 500 were published as {0, 300, 400, 500}.

**Cause.** fastparquet writes `repetition_type` as a Thrift boolean. Hardwood skips it and assumes OPTIONAL, so it read
values as definition levels.

**Fix.** `ParquetFile` converts the boolean. Assuming REQUIRED would misread object columns, for which it is true. An id
column without a repetition type is refused.

**Test.** `ParquetReaderTest.readsTheBooleanRepetitionTypesOfFastparquet` and `refusesAColumnWithoutARepetitionType`.

**Cost.** One more pass over the footer's schema.
