# A history page made a Python client refuse a segment

Found by an independent model tester, in the review of [the check of both minimums](last-seen-hides-lost-version.md).

**Symptom.** After a `get_history` page that started at a gap's `lost` entry, every query of the segment on that client got `version_expired`.

**Cause.** The client recorded the page's first version as last seen, even if it was lost.

**Fix.** It records the latest version that is not lost.

**Test.** `test_a_lost_history_entry_is_no_minimum`.

**Cost.** None.
