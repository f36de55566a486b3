# A Python cursor failed after a deletion on a restored store

Found by an independent model tester, in the review of [the check of both minimums](last-seen-hides-lost-version.md).

**Symptom.** `iterate_pages("vip@>=N")`, with an N from before a restore, raised `SegmentNotFoundError` once the segment was deleted, although its version was retained.

**Cause.** The client checked the lower minimum against the current version before every page.

**Fix.** A request with a cursor has fixed versions, and sends no such check.

**Test.** `test_only_the_first_page_checks_a_hidden_minimum`.

**Cost.** None.
