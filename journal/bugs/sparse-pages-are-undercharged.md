# Sparse pages were charged a third of their size

An independent model tester found it by reading the code. No exit was reproduced.

**Cause.** An unsent HTTP `members` page was charged 2 bytes an id. Each chunk also has a header of 4 bytes, so a page with one id in each chunk takes 6.

**Fix.** The charge is the size that `PageCollector` may allocate. The budget grew from 7 to 8 MiB, so three pages of a million ids still fit.

**Cost.** Pages of up to 65,536 ids are charged three times as much, so 38% as many can be unsent at once: about 1,200 of the default size.

**Test.** `WaitingRequestTest.aPageIsChargedForOneIdInEachChunk`.
