# Headerless parts below an id and a date loaded another column

Found by an independent model tester. 9157ec8 does the same.

**Symptom.** `101/2027-01-08/part-0.csv` and `102/2027-01-08/part-0.csv` without a header loaded their ages. With a header, or below `kunde=101/`, they were refused.

**Cause.** [The rule for a number above a date](partition-by-id-column.md) shared the exemption of headerless parts that other unnamed keys have.

**Fix.** That exemption no longer applies to a number above a date. The message suggests `--column 1`.

**Test.** `InputReaderTest.aNumberAboveADateMayBeTheIdColumnOfHeaderlessParts`.

**Cost.** Headerless id lists with pyarrow's names below several such numbers, one of them 60 or more, need `--column 1`.

**Still open.** Headerless parts directly below `101/` and `102/` load, since id lists in numbered directories have the same form. `tools/known-issues/test_inputs.py` shows it.
