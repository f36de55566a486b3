# A cancelled Python load forgot its start

Found by an independent model tester, on b050df6.

**Symptom.** A removal was cancelled and repeated with its load id, as the manual says. The repeat erased an addition from between the
calls.

**Cause.** The client remembered a start only while a sent PUT unwound. A call that was cancelled earlier, or had not unwound yet, left
nothing.

**Fix.** A call registers its time under its load id first, and its options before it sends them (`_unsettled.py`). Only success or a
conflict removes the entry.

**Tests.** `test_a_repeat_starts_at_a_cancelled_call_that_has_not_unwound`,
`test_a_repeat_starts_at_a_call_that_failed_before_its_first_attempt`.

**Cost.** Definite failures now count toward the 100,000 remembered loads.
