# Ids in directory names can be ignored (open)

An independent model reader listed it among the limits that the journal of 0.6.0 admits.

**Symptom.** `101/vip.csv` with the column `age` loads the ages, although 101 was the id.

**Why no fix is possible.** The same paths and bytes come from job 101's export of a column with that name. Likewise `20270109/` and `day=7/` are ordinary partitions, unless ids spell dates or the key is misnamed.
Refusing every numeric directory [refuses the commonest layouts](../decisions/inputs-never-choose-a-reading.md). Naming the id column with `--column` rules it out for parts with a header. `tools/known-issues/test_inputs.py` has a strict expected failure.
