# A second `@>=` in one expression hid a lost version

Found by an independent model tester.

**Symptom.** After a confirmed restore, an expression with both `x@>=LOST` and `x@>=LATER` was answered, although the lost version had excluded one of its ids.

**Cause.** The parser kept only the highest minimum of a name, as [the clients did](last-seen-hides-lost-version.md).

**Fix.** It keeps all. Readers and query loads check each one that a gap may separate from the highest.

**Tests.** `SkippedVersionTest.secondMinimumDoesNotHideASkippedOne` and `SkippedOperandTest`.

**Cost.** A reader reads the record of each such minimum once. A store that was never restored has none.
