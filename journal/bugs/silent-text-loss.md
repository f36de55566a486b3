# Damaged text can load without some ids (partly fixed)

An independent model reader listed it among the limits that the journal of 0.6.0 admits.

**Fixed.** Spark terminates every row, so an uncompressed part with its name and no final line break is refused as cut off. Test: `PartLayoutTest.aSparkPartEndsInALineBreak`. It costs one ranged read of each such part.

**Why the rest cannot be fixed.** Each damaged file has the bytes of a valid and ordinary one:

| Bytes | Damaged | Valid |
| --- | --- | --- |
| `1001`, `30` without a final line break | 3003 was cut | Python's `"\n".join(ids)` |
| Any whole lines | Later lines were cut | A shorter list |
| A blank row | A null, which names no id anyway | A spreadsheet's empty row |
| `pending`, `2002` in a CSV | A word replaced the first id | The column is named `pending` |

`--expect-rows`, compression or `--no-header` supplies the missing fact. `tools/known-issues/test_inputs.py` has a strict expected failure.
