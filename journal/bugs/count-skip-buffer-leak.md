# Skipped reads leaked fetch buffers

**Found by** an independent model tester. An idle reader answered `overloaded` to every attempt of `audience AND large`,
where `audience` had over 2 MiB and a few isolated high ids.

**Cause.** A scan skips the keys at which a sparse page has no chunk, and releases the other operands' reads of those
keys. `ReadWindow` subtracted the bytes of reads that it had never charged, and later started those reads. Nothing
released them until the pass ended, so they filled the fetch pool. Counts, pages and exports share this window.

**Fix.** A `PageRead` records that it was released. The window never starts such a read, and subtracts only the bytes of
reads that requested a buffer.

**Test.** `ScanServiceTest.readsThatASparsePageSkipsTakeNoBuffer` bounds the peak of held buffers by the window.

**Cost.** None.
