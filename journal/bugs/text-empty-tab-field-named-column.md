# A named column of text loaded the next column where the id was empty

Found by an independent model tester. 9157ec8 does the same.

**Symptom.** A tab-separated `.txt` export was split into parts, and the last had only null ids: `<TAB>27` and `<TAB>63`. `--column user_id` published those ages.

**Cause.** [The fix for column indexes](text-empty-tab-field-merges-columns.md) still trimmed tabs if the column was a name. So the part counted as a single column, which may lack the header.

**Fix.** With any `--column`, a tab in the first line separates columns. The part then has two columns and no such name, and is refused.

**Test.** `TextReaderTest.aHeaderlessPartWithAnEmptyFieldHasNoNamedColumn`.

**Cost.** A headerless list whose first id is padded with a tab loads only without `--column`.
