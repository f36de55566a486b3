# `--column 1` of text loaded the second column where the id was empty

Found by an independent model tester.

**Symptom.** From a pipe or a `.txt` file, the rows `101<TAB>` and `<TAB>9001` loaded both numbers with `--column 1`. A part that had only null ids added its ages. `--format tsv` refused both.

**Cause.** The first line of text was trimmed of tabs before the search for a delimiter. So the part had one column, and the tabs of every line counted as padding.

**Fix.** With `--column`, a tab in the first line separates columns, as in TSV. Without it, the text is a list of ids, and tabs around them remain padding.

**Tests.** `TextReaderTest.anEmptyFieldOfTextDoesNotSelectTheNextColumn` and `textMayHaveAnEmptyColumn`.

**Found in review.** The first version covered [only indexes](text-empty-tab-field-named-column.md). It also took the word in `deleted<TAB>` above `101<TAB>` for a header, which 9157ec8 refused.
Now such a word needs `--header` unless it is named like an id. Test: `aWordBesideAnEmptyFieldOfTextIsNoHeader`.

**Still open.** Only the first line decides. If it has no tab, the part is a list, and `<TAB>9001` below `101` is a padded id. No export writes rows of different lengths that way.

**Cost.** With `--column 1`, a list is refused if its first id is indented by a tab, or is followed by one that later lines lack. It loads without the option.
