# `roost export` waited five minutes for a reader that stopped during the response

**Found by** an independent model tester, on 0.6.0. A paused reader left the command silent until its read timeout.

**Cause.** The health probes ended with the response's head, and never ran for the last reader of the list.

**Fix.** `ReaderWatchdog` probes whenever one call has waited for a second. Before the response, one failed probe moves to the next reader, as before. Otherwise three in a row end the export with an error.
A refused connection does not count, because a draining reader completes its exports. A slow consumer causes no probe, since no read is waiting.
Continuing on another reader was not built: a Roaring export cannot resume.

**Test.** `ExportClientTest`. **Cost.** An export now fails if its reader is paused for about 20 s, where it could outlast five minutes.
