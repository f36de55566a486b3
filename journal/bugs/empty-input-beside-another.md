# An empty input passed the guard beside another

Found by an independent model tester, on b050df6.

**Symptom.** `roost publish opted-out eu.csv us.csv` exited with 0 although a failed export had left `us.csv` empty, and dropped that file's ids.

**Cause.** The guard checked only the total row count of all arguments.

**Fix.** `InputReader` counts each input's rows, and the command refuses an input without any. An empty part of a directory stays valid.

**Tests.** `PublishCommandTest.refusesAnEmptyInputBesideAnother`.

**Cost.** A shell glob that matches an empty part without a header, or a day without removals, needs `--allow-empty`.

**Found in review.** `part-*` with a valid empty part was refused. A part with the header or Parquet id column of an input
that has ids now passes. Test: `InputReaderTest.anEmptyInputIsValidWithTheColumnsOfAnother`.

That exemption let a header-only `us.csv` pass beside `eu.csv`. It now needs both files to be in one directory, with names that an
exporter generates, such as `part-00001`. Test: `InputReaderTest.aHeaderOnlyInputOutsideAnExportIsEmpty`.
