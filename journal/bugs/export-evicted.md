# Admitted exports exceeded the connection buffers

**Found by** an independent model tester. One of seven steady text exports on a 512 MiB reader was closed within
seconds.

**Cause.** An export waited for its socket only after a whole chunk, up to 704 KiB of text. Four exceeded an event
loop's budget of 3 MiB.

**Fix.** An export has one incomplete write, of at most 64 KiB, including the Roaring header. `TextEncoder` copies a
chunk's 8 KiB bitmap and encodes it in parts, so a scan that stalls within a chunk still releases its thread and
buffers.

**Test.** `ScanServiceTest.textExportThatStallsWithinAChunkHasOneUnsentBuffer`.

**Cost.** A text export waits for its socket after each 64 KiB.
