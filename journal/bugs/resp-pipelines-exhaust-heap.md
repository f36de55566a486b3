# Redis pipelines of uncached checks exhausted a reader's heap

**Found by** an independent model tester, while the bugs of 0.6.0 were being fixed. 300 connections with pipelines of 1,000 misses ended a 512 MiB reader within 9 s.

**Cause.** A refusal that waited behind an earlier miss was charged for its 100 bytes, but still held its future and that future's exceptions, about 1.2 KB.

**Fix.** A complete reply drops its future.

**Test.** `ReplyQueueTest`. **Cost.** None.
