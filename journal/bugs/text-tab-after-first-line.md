# `--column 1` loaded a value of column 2

Found by an independent model tester, in 0.6.0.

**Symptom.** The rows `101`, `<TAB>9001` and `102` loaded all three numbers, although the second row's id is empty.

**Cause.** A first line without a tab selected the one-column parser, which trims tabs.

**Fix.** The layout now says whether a tab would have been the delimiter in the first row, and then the parser refuses one before an id. A trailing tab shifts nothing, and stays padding.
So does a leading one in a CSV with a named column, which exports use to keep spreadsheets from reformatting numbers.

**Failed attempt.** Refusing it in every TSV broke `formattingChangesNothing`. Without `--column`, no column was asked for, and a row's only value is its id.

**Tests.** `PartLayoutTest.aTabBeforeALaterIdOfATableEndsAnEmptyField` and `aTabInAListIsPadding`.
