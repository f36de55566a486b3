# A reader reset a client that read its pages as fast as its link allowed

Found by an independent model tester.

**Symptom.** Over 100 Mbit/s, most of 16 parallel iterators failed with `reader_unavailable`.

**Cause.** All pages of one read started at once, and each was written whatever was unsent. The connection passed its share of the buffers, and was evicted.

**Fix.** `PageWindow` lets a connection have 12 pages between their start and their write, and writes one only while less than 512 KiB is unsent. A finished page that must wait is charged to `unsent_pages`, or refused with a hint.
Each such wait takes one slot away, down to two, and each immediate write adds one. So a slow client soon holds little of that budget. The outage and store checks run after the wait.

**Rejected.** Keeping the scan's own reservation until the client has read would let one slow client stop all scans. A fixed window of two would cost a cold iteration its read-ahead.

**Cost.** One more event-loop task for each page, and at most 12 scans at once for one connection's pages.

**Tests.** `PageWindowTest`.
