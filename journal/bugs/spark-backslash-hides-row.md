# A headerless Spark export lost its second row

An independent model tester saw it once. A differential fuzzer, which wrote Spark's rows with univocity 2.9.1 and Spark's settings, found it again.

**Symptom.** With `--column 1`, each of these loaded only the id 11:

| Rows | `--quoting` |
| --- | --- |
| `11,,"\""` and `22,",b",c` | Not given |
| `11,"5\" disk",C:\` and `22,"Doe, J",d` | Not given |
| `11,C:\` and `22,b` | `backslash` |

**Causes.** Without a header, the first convention that split the first row fixed the field count. If it joined two rows, the right reading was discarded
for having too few fields. Also, `backslash` took a backslash outside quotes for an escape, but Spark escapes only within quotes. So the option refused or misread
a field such as `C:\`.

**Fix.** `backslash` now escapes only within quotes. Without the option, that reading is compared too, even if it has another field count, as MySQL's already was.
The earlier reading remains among those compared, as `QUOTED_OR_ESCAPED`.

**Tests.** `TextReaderTest.anEscapedQuoteInTheFirstRowHidesNoRow`, `aBackslashInAnUnquotedSparkFieldIsNoEscape` and `anUnquotedBackslashBeforeTheIdColumnShiftsNoId`.

**Measured.** Tables had 1-4 rows in eight dialects, and were read with and without their option. Of 400,000 with fields such as names, paths, addresses and JSON, 9157ec8
misread 530 times, and now none is misread. 9,483 refusals became exact loads, and one exact load became a refusal. Of 800,000 tables of random special characters and digits, six are still
misread without the option. All six have two valid readings, and are described below.

**Cost.** A MySQL export without `ENCLOSED BY` that has escapes needs `--quoting escaped`, where `backslash` used to work too. `backslash` [refuses a part that is valid both ways](backslash-option-shifts-mysql-ids.md),
as the last two examples above are. A row with a backslash is split once more.

**Failed attempts.**

- Deleting the earlier reading refused 179 of about 12,500 MySQL tables with ordinary fields, such as `{"a": 1\, "b": "x"},11`.
- In one of the six tables, the fast scanner reads MySQL's `\,8,123,","` as a standard row with the id 8. Stopping it at a backslash before a delimiter finds that, but also refuses
  the standard row `C:\dir\,112,7,"Doe, J"`. That affected 2 of the 400,000 ordinary tables, and corrected none of them.

**Still open.** In all six, an export that does not quote has a field that starts with a literal quote. In five, a standard reading takes it to enclose a delimiter:
`"79,101,",77` is also a standard row, and [refusing it would refuse ordinary files](mysql-outfile-carriage-return.md). In the sixth, `8\,"8,101,88`, the quote follows a field that ends in a backslash,
which is also MySQL's escaped delimiter. No rule was tried for it, since MySQL's `{"a": 1\, "b": 2},5,101` has that form. `tools/known-issues/test_inputs.py` shows both.
