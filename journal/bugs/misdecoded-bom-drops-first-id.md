# A transcoded byte order mark turned the first id into a header

Found by an independent model tester.

**Symptom.** A headerless CSV that began with `ï»¿101` or `?101` loaded without id 101, with exit code 0.

**Cause.** Any first value that starts with a letter or `?` counted as a column name.

**Fix.** `HeaderReader` refuses a number after such a prefix unless `--header` declares it. Refusing every non-ASCII prefix was
rejected, because Excel's localized default names, such as `Столбец1`, have one.

**Tests.** `TextReaderTest.anIdAfterATranscodedByteOrderMarkIsNoHeader` and `aGeneratedColumnNameIsAHeader`.

**Cost.** A header such as `?1` needs `--header`.
