# A default fastparquet file of 40 million ids was refused

Found by an independent model tester.

**Symptom.** `roost publish` refused a file that b050df6 loaded, and its message named only an internal Hardwood property.

**Cause.** The limit on a page used Hardwood's accounting, which charges 32 bytes per 64-bit value, mostly for batches that
Roost never allocates. fastparquet writes one page of up to 50 million rows. Removing its padding also took a second copy of
the page.

**Fix.** `ParquetPages.checkPageMemory` counts the buffers that Roost can allocate, before it reads the page. They may take
55% of the heap, and 80% with the stored bytes. A padded page is decoded again in the same buffer. The refusal names the
remedies.

**Test.** `ParquetReaderTest.readsAPageOf68MillionValues`.

**Cost.** Larger pages still need smaller row groups or a larger `-Xmx`.
