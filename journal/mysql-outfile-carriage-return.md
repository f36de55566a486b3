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
