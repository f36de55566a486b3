# The query commands dropped a second minimum

Found by an independent model tester, in the review of [the reader's check of every minimum](second-minimum-hides-lost-version.md).

**Symptom.** `roost contains`, `count` and `export` answered an expression with `x@>=LOST` and `x@>=LATER`, which HTTP refused.

**Cause.** To add `@>=1` to each operand, they rewrote every occurrence of a name with its highest minimum.

**Fix.** Each occurrence keeps its own.

**Test.** `ExpressionTest.formatsEachOccurrenceWithItsOwnMinimum`.

**Cost.** None.
