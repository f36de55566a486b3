# A first row of over 64 KiB was refused

Found by an independent model tester, in 0.6.0.

**Symptom.** A header of 5,000 columns, or a long field in a headerless part's first row, failed the load. The same row loaded in second position.

**Cause.** The limit of a one-id line applied to the first line of every table.

**Fix.** With `--column`, a first line that has a delimiter or an open quote may have 4 MiB, like any row. Without it, a table has only one value in a row, so the old limit stays, and its message names the option.

**Test.** `PartLayoutTest.theFirstRowMayBeAsLongAsAnyOther`.
