# A summary row can load as an id (partly fixed)

An independent model reader listed it among the limits that the journal of 0.6.0 admits.

**Fixed.** A single column that ended in its sum and its count, in either order, loaded both, because only the last id was compared. `LineReader` now keeps the last two. Test: `PartLayoutTest.aSumBesideACountIsNoId`.

**Why the rest cannot be fixed.** `Ann,1`, `Bob,2`, `Gesamt,3` are also three users. A median is one of the ids or lies between two, and a distinct count is any small number. In a `.txt` file or a job's part,
programs send arbitrary sets such as 100, 200, 700, 1000, so a refusal would fail a valid load by its values. `--expect-rows` tells the readings apart. `tools/known-issues/test_inputs.py` has a strict expected failure.
