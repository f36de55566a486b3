# `record_versions` could make a segment unreadable for a Python client

**Found by** an independent model tester, on 0.6.0. After 300 recorded versions, every query got "more than 256 versions", and nothing cleared them.

**Cause.** Each query carried all unproved versions, and a version left the list only when a query had succeeded.

**Fix.** [Proofs in separate requests](../decisions/last-seen-proofs.md), of 64 versions each. Insertion is now linear, where it compared all pairs.

**Test.** `test_any_number_of_recorded_versions_is_proven`. **Cost.** The first query after many recorded versions waits for those requests.
