# A total row cannot always be told from a name (open)

Found by an independent model tester, in the review of [the fix for short tables](total-row-in-short-table.md).

**Symptom.** The ids 1001, 1 and 1007 are refused if id 1 stands beside `Total Care Mouthwash`. b050df6 loads them. Conversely, `Total users,3` below the ids 1 and 2 loads id 3, as on b050df6.

**Cause.** A row counts as a total if its label starts with such a word and its number equals the count or sum above it, unless it continues a sequence of ids.

The refusal was kept, because the bug that it prevents published wrong ids. `test_inputs.py` in `tools/known-issues` shows both.
