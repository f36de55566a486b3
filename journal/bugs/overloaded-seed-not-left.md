# Without owner routing, an overloaded reader was never left

Found by an independent model tester, on b050df6: `roost split --reader A,B` waited for A although B was idle.

**Causes.** `overloaded` is retried at once only on replicas, and a given address never counted as one.

With that fixed, the busy reader still sometimes neither answered nor refused a small split for over 30 s. A split counts its
chunks in batches, and waited up to 10 s for `chunk_counts` before each. Long splits were refused there halfway, which let
the small one into `scan_requests`, and it then queued behind their batches again and again.

**Fix.** Without owner routing, every given address counts as a replica. A split or Roaring export reserves `chunk_counts`
once, before it reads, and is refused after the usual 2 s. Beside another such request, an export or a small split
uses batches of a sixteenth of that budget, which fit in its headroom.

**A regression.** At first only exports beside other exports got small batches. An independent model tester showed that two long
splits then made a reader refuse a split or export of 1,000 ids.

**A second regression.** Large splits kept their large batches, so only two ran at a time instead of seven. Now every request but the
first uses small batches. A split reserves its 256 KiB of counts instead of 384 KiB, and `scan_requests` is twice as large, so that
seven large splits and a small one fit. Of eight simultaneous splits of 720 MB, with reads that took 400 ms, seven were answered in
5.5-11 s and one was refused after 2.1 s. A small split beside them took 0.6 s. 11b557a answered two in 5 s and refused six.

**Tests.** `FailoverTest.retriesAnOverloadOnAnotherGivenReader`, and `runsSevenLargeSplitsAndSmallScansBesideThem` and
`sevenRoaringExportsCountTheirChunksAtOnce` in `ScanServiceTest`.

**Cost.** The second reader may forward the request to the overloaded one. The retry budget bounds that. A split or Roaring export beside
another counts in six times as many batches, which made the second of two large splits take 2.3 s instead of 1.1 s.
