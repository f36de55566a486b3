# `--quoting backslash` loaded wrong ids from MySQL exports

Found by an independent model tester, in review of [the fix for Spark exports](spark-backslash-hides-row.md). No release had it.

**Symptom.** Headerless exports without `ENCLOSED BY`, which 9157ec8 loaded exactly with `--quoting backslash`, loaded other numbers. `Doe\, Jane,1,1` and `Roe\, Karl,1,2` with `--column 3`
loaded the second column. An address with an escaped line break added its postal code.

**Cause.** The option no longer took a backslash outside quotes for an escape. The guard against shifted ids compared only the id of the first row, and no row ends.

**Fix.** With `backslash`, `UnquotedEscapeChecker` also reads each part in the earlier way. The part is refused if that reading is valid for every row and has other ids, or splits the header differently.
A reading whose last row ends in an escaped line break is not valid, since MySQL terminates every row. So Spark rows that all end in `C:\dir\` load. The first-row guard is deleted.

**Tests.** `TextReaderTest.backslashQuotingRefusesATableWithTwoValidReadings`, `anAmbiguousSparkExportLoadsWithStandardQuoting` and `aSparkExportThatIsAlsoOneEscapedRowIsRefused`.

**Measured.** A differential fuzzer compared this code with 9157ec8 on 400,000 tables of 1-4 rows in nine dialects.

| Option | Reads | Exact, now wrong | Refused, now wrong | Exact, now refused | Wrong before | Wrong now |
| --- | --- | --- | --- | --- | --- | --- |
| None, or the documented one | 800,000 | 0 | 0 | 51 | 499 | 1 |
| `backslash` for an unquoted MySQL or PostgreSQL export | 133,983 | 0 | 39 | 33,660 | 1,614 | 1,196 |

The 51 are reads without the option, of tables of random special characters. So are the tables that the wrong option misreads: it takes a literal quote for an enclosing one, or a CR for a row's end, as it did before.

**Cost.** A Spark part that is valid both ways, such as `11,C:\` above only `22,b`, needs `--quoting standard` or an export with `quoteAll`. That affected 109 of 11,121 Spark tables with ordinary fields, all
headerless, and 9157ec8 misread each of them. With the option, a row with a backslash is split twice.
