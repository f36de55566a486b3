# Parquet footers were outside the memory budget

Suspected by an independent model tester, from reading.

**Symptom.** None was observed. Each of 8 parts of each load could parse a footer of any length without a reservation.

**Cause.** The reservation depended on the row count, so it followed the footer.

**Fix.** The footer's length is read first. Eight times that is leased from a `BufferLimit`, which limits the parts of one
load and reports their peak to the memory budget. The factor is an estimate. A footer that would take over half of the heap
is refused. large-parquet-page-refused.md gives the limit for a page.

A page over 4 MiB must also fit its column chunk's declared length, by which the decoder's memory is reserved. The first
version of `ParquetBatch` copied a dictionary entry for every row, so one long repeated string could exhaust the heap.

**Test.** `ParquetReaderTest.refusesAFooterThatCouldExhaustTheHeap`.

**Cost.** A footer over 1/16 of the heap needs a larger `-Xmx`.
