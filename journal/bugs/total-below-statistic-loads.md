# A total below an `Average` row, or with an unknown label, was loaded as an id

Found by an independent model tester.

**Symptom.** Below the ids 1001, 1003 and 1007, the rows `Average,1004` and `Total,3011` added two ids. `Gesamt,3011` added one.

**Cause.** The running sum and count included the statistic's row, and only an English label raised a suspicion.

**Fix.** Sums and counts are also compared without the preceding rows of statistics. These rows are refused too:

| Row | Condition |
| --- | --- |
| A sum with any label or none | It is at least 1,000, below three or more ids |
| A count with any label or none | It ends the table, is at least 3, and is under a tenth of every id |
| `Average`, `Avg` or `Mean` | It is the rounded mean, and only summary rows follow |

Without the limits, the ordinary ids 1, 2, 3 and 1000, 2000, 3000 would be sums, and the last of 0, 1, 2 a count.

**Found in review.** The first version left out all preceding rows of statistics, so a last user named `Max Weber` hid the total, as did a count with an unknown label.
Now each of the last 16 such rows may be data.

**One column.** `1001`, `1002`, `1003`, `3006` in a CSV still loaded the sum. Now each block adds up its ids, and the last id of a CSV or TSV is compared with the others, within the same limits.
Of 30,000 random lists of 1-12 ids below 500 to 4 billion, half of them sorted, and 468 arithmetic sequences, none is newly refused. Plain text and generated parts such as `part-00000.csv` are
exempt: programs send arbitrary sets that way, and 100, 200, 700, 1000 is a valid one. So a sum in a `.txt` file still loads, and so does a single column's sum above another number, such as a count. Tests: `theSumOfASingleColumnIsNoId`,
`aCoincidenceInASingleColumnIsNoSum` and `InputReaderTest.aGeneratedPartHasNoTotal`.

**What no design can detect.** `Ann,1`, `Bob,2`, `Gesamt,3` are the same bytes for two users with a total as for three users. A median, a distinct count or
the total of a filtered sheet follows no rule that is checked. `tools/known-issues/test_inputs.py` shows the first.

**Tests.** `TextReaderTest.aSummaryRowIsNoId` and `aCoincidenceIsNoSummaryRow`.

**Cost.** Generated valid tables of 2 to 200 rows, with consecutive or random ids, that need `--no-totals`:

| Names | Tables | b050df6 | 11b557a | Now |
| --- | --- | --- | --- | --- |
| Ordinary | 15,000 | 0 | 0 | 1 |
| Half of them like `Total Care`, `count`, `Average` or `Max` | 15,000 | 102 | 718 | 786 |

Of the 616 that 11b557a added, 606 have consecutive ids, as in `Ann,1`, `Bob,2`, `Total Care,3`. That
[cannot be told from `Total users,3`](small-ids-refused-as-total.md), so they stay refused. A dry run of 8 million rows took 1.9-2.1 s before and 2.0-2.2 s after.
With the ids 0, 1, 2 and so on, which take the slower parser, it took 6.9-7.7 s before and 8.9 s after.
