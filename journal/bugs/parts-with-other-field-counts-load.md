# Parts with different columns loaded as one export

Found by an independent model tester, in 0.6.0.

**Symptom.** `--column 2` loaded zip codes from a headerless part that had gained a column. A `row_count.txt` beside a Parquet part added the count as an id.

**Cause.** Each part chose its own layout, and only header names were compared.

**Fix.** `PartSchema` compares each headerless part with the others. It is refused beside Parquet. With `--column`, it also needs their field count, and the format of those with a header.
Generated parts of one directory that a wildcard passes are compared too. Parts that name their id column may still differ, since an added column cannot shift it.

**Failed attempt.** I first refused a headerless part beside any header of another format. An existing test showed that this refuses a directory of one-column lists, some `.csv` and some `.txt`.
Without `--column`, a count file among those has the same bytes as a list of one id, and still loads.

**Tests.** `PartLayoutTest.headerlessPartsMustHaveOneFieldCount`, `aRowCountFileIsNoPart` and `partsThatNameTheirIdColumnMayDiffer`.
