# An escaped delimiter in every row loaded the neighbouring column

Found by an independent model tester.

**Symptom.** MySQL's `Doe\, John,42,1001` loaded 42 with `--column 3`.

**Cause.** Without a header, the standard convention split the first row and fixed the field count. The escaped reading was
then discarded for having too few fields.

**Fix.** If backslash escapes shift another id into the id column of a first row that is data, the load asks for `--quoting`.

**Test.** `TextReaderTest.anEscapedDelimiterInEveryRowIsAmbiguous`.

**Cost.** Such a file needs the option.

**Found in review.** Literal quotes in the first two rows also changed the field count, and hid a row. A first row whose
lines all have one field count and an id without quoting now needs `--quoting`. Test: `literalQuotesInTheFirstRowsHideNoRow`.
