# A total row cannot always be told from a name

Found by an independent model tester, in the review of [the fix for short tables](total-row-in-short-table.md).

**Symptom.** The ids 1001, 1 and 1007 were refused if id 1 stood beside `Total Care Mouthwash`, and no option loaded them. b050df6
loads them. Conversely, `Total users,3` below the ids 1 and 2 loaded id 3, as on b050df6.

**Cause.** Only the next id of a sequence cleared a suspected total. An earlier attempt exempted the ids 1, 2, 3 unless the label
was exact, which traded one error for the other: `Total Wine,3` and `Total users,3` have the same form.

**Fix.** That exemption is deleted. Where b050df6 loaded the row, a label's prefix now counts only if the row ends its table or
precedes another labelled row. Later totals are also compared with the rows since such a row, which keeps per-group counts refused.
Every refusal names the new option `--no-totals`, which loads all rows.

**What no design can detect.** A total with a label that could be any name, such as `Gesamt,3` below the ids 1 and 2, has the bytes
of a valid table. `tools/known-issues/test_inputs.py` shows it.

**Tests.** `TextReaderTest.aPossibleTotalLoadsOnlyWithTheOptionThatItsErrorNames` and `aNameThatStartsLikeATotalLoadsAboveOtherRows`.

**Cost.** A table that ends in `Total Wine,3` below the ids 1 and 2 needs `--no-totals`.
