# A repeated first id was refused as a total

Found by an independent model tester.

**Symptom.** The rows `1001,count,3` and `1001,sum,50`, which b050df6 loaded, were refused.

**Cause.** The check for totals was extended to short tables, and the sum of one id equals its repeat.

**Fix.** A row that repeats the previous id loads, since the set is the same whether or not it is a total. Later totals are
compared both with and without that row, so `Count,1` below `Ann,4711` and `Sum,4711` is still refused.

**Test.** `TextReaderTest.aRepeatedIdLoadsBesideANameLikeATotal` and `anUnclearTableFails`.

**Cost.** Such a total counts as a row.

The review's other finds are in [small-ids-refused-as-total.md](small-ids-refused-as-total.md).
