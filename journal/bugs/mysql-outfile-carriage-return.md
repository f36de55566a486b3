# No option loaded a MySQL export with a CR in a field

Found by an independent model tester.

**Symptom.** A text column with CRLF was refused even with `--quoting escaped`.

**Cause.** MySQL escapes the LF but not the CR, and every CR ended a row.

**Fix.** With `--quoting escaped`, a CR by itself is data if the part's first row ends in an unescaped LF. Rows that end
in CR still load, and a mix fails by its field count.

**Test.** `TextReaderTest.anUnescapedReturnEndsARowOnlyWithoutLineFeeds`.

**Cost.** Line numbers in errors still count such a CR.

**Found in review.** The first version joined headerless CR-separated rows with one final LF into one row, and loaded only
its id. Now the first row decides: its first CR ends it unless an escaped LF follows. So a lone CR within that row's field is
not supported. Test: `aFinalLineFeedDoesNotJoinRowsThatEndInReturns`.

**Wrong ids, found by an independent model tester.** `11,a<CR>7,b<LF>` loaded 7 and 11. Without `--quoting`, a CR always ended a row, and without a header
the first line fixed the field count, which ruled out MySQL's reading. Now that reading is among those compared, and a table is refused if its first two rows
fit it with other rows or ids. So the CR-separated rows with a final LF above are refused too, since MySQL writes the same bytes for one row.
Tests: `aSpecialCharacterInAMysqlFieldChangesNoId` and `aHeaderlessTableLoadsWithAnyLineBreak`.

Of 60,000 generated tables dense in CRs, quotes and backslashes, 98 had loaded wrong ids without the option and 32 with it. Now none does. Of 30,000 RFC 4180
tables with line breaks and paths in their fields, 43 more are refused and 24 fewer. A first version refused 435 more, among them rows that end in CR CR LF.

**What no design can detect.** A second seed found one wrong id: in `",",7,8`, MySQL's quotes are ordinary characters, and column 3 is 7. The same bytes are a standard row
whose column 3 is 8. Refusing it would refuse every headerless `"Doe, J",7,8`, so such an export needs `--quoting escaped`.
