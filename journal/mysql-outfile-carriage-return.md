# No option loaded a MySQL export with a CR in a field

Found by an independent model tester.

**Symptom.** A text column with CRLF was refused even with `--quoting escaped`.

**Cause.** MySQL escapes the LF but not the CR, and every CR ended a row.

**Fix.** With `--quoting escaped`, a CR by itself is data if the part has an unescaped LF in its first 4 MiB. Rows that end
in CR still load, and a mix fails by its field count.

**Test.** `TextReaderTest.anUnescapedReturnEndsARowOnlyWithoutLineFeeds`.

**Cost.** Line numbers in errors still count such a CR.
