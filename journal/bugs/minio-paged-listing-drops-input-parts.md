# MinIO ended a paged listing early, and a load dropped parts

Found by an independent model tester, in 0.6.0.

**Symptom.** An export of 2,100 parts in partitions such as `en/` and `en-GB/` published 14,650 of its 21,000 ids, with exit code 0.

**Cause.** Roost asked for each further page with `start-after`. If that key lies in `en/`, MinIO walks `en-GB/` again, counts those objects toward the page, and reports the end.
Both of Roost's test stores returned only full pages, so no test could show it.

**Fix.** All listings go through `Listing`, which follows continuation tokens. Nothing outside the stores calls `listPage`. The search for names with a history skips with `start-after` on purpose;
if nothing follows `vip/~`, it asks again after `vip0`, which names no subdirectory. [The decision](../decisions/listing-completeness.md) has the alternatives.

**Tests.** `ListingTest.followsTheTokenWhereStartAfterEndsEarly`, and on real MinIO `MinioInputTest` and `MinioHistoryTest`.
