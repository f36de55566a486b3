# Python read an old tombstone after its own publish

Found by an independent model tester, in the review of [the check of both minimums](last-seen-hides-lost-version.md).

**Symptom.** On a restored store, a client published a deleted segment again, and its next query got `segment_not_found` until the reader's next poll.

**Cause.** As [in the reader](lower-minimum-serves-old-tombstone.md), the tombstone satisfied the separate check of the lower minimum.

**Fix.** That check ignores `segment_not_found`, because a reader reports a lost minimum first. The query itself then carries the higher one.

**Test.** `test_a_tombstone_below_the_higher_minimum_is_no_answer`.

**Cost.** The check is repeated while the segment stays deleted.
