# A total above another summary row was loaded as an id

Found by an independent model tester, in the review of [the rule for names like a total](small-ids-refused-as-total.md).

**Symptom.** `Ann,1001`, `Total rows,1` and `Average,1001` loaded id 1, as on b050df6. ca33540 refused them.

**Cause.** Any following row without a total's label counted as data, and cleared the suspicion.

**Fix.** A row with a statistic's label, such as `Average` or `Maximum`, no longer clears it. Above an ordinary row, such a total still
loads, because it has the form of `Total Care,1` in a valid table.

**Test.** `TextReaderTest.aPossibleTotalLoadsOnlyWithTheOptionThatItsErrorNames`.

**Cost.** A valid table with such a pair of rows needs `--no-totals`.
