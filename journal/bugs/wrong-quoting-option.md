# A wrong `--quoting` option can select other ids (open)

An independent model reader listed it among the limits that the journal of 0.6.0 admits.

**Symptom.** With `--quoting backslash --column 3`, MySQL's unquoted row `"a,b",7,8` loads 8 instead of 7.

**Why no fix is possible.** Spark writes the same bytes for the fields `a,b`, 7 and 8. Without the option Roost refuses them, and the option exists to supply the missing fact.
Comparing the other conventions despite it would leave Spark's file no way to load. Omitting the option loads exactly or refuses. I did not repeat [the earlier measurement](backslash-option-shifts-mysql-ids.md). `tools/known-issues/test_inputs.py` has a strict expected failure.
