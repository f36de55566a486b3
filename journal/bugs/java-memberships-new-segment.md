# Java's `listMemberships` failed while any segment was new

**Found by** an independent model tester, on 0.6.0. With three readers, 2-3% of the calls threw `segment_not_found` for a segment that another job had just created.

**Cause.** One reader listed the names, and another, which had not polled yet, explained them.

**Fix.** The client halves the page until the unknown name is alone, and reads that one with `@latest`. `@latest` for the whole page would cost 256 rate-limited store reads.
Versions in the listing would change the protocol. Omitting the name would also hide a segment that a reader has lost.

**Test.** `RoostClientTest.listsTheMembershipsOfSegmentsThatAReaderHasNotPolled`. **Cost.** Up to 17 more requests for such a name.
