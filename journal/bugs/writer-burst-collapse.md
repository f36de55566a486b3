# A burst of small additions stalled a writer for minutes

An independent model tester found it. 4,000 additions to 1,400 small segments reached a restarted writer on two cores, and over 3,200 had no reply after 90 s.
Small segments take almost none of the memory budget, so 1,400 commits computed at once. They starved the compiler and the store's responses, whose retries added work.

Each rewrite is now charged a least share of that budget, which allows 32 for each core. The others wait in order, and get 429 after `--read-timeout`, counted from when they joined their segment's queue.

| Option | Outcome |
| --- | --- |
| A permit for each core around the chunk loops | The encoding is interleaved with the upload, so a permit would be held during I/O. |
| Admit a limited number of busy segments | A segment that is always busy would never give up its turn. |

In one run of the tester's script on a busy machine, all 4,000 were acknowledged. One `/healthz` probe still got no answer in 30 s, which had [another cause](writer-burst-delays-healthz.md).

Cost: in a burst, an opt-out list's commit waits behind those of other segments. A writer with one core commits fewer small versions a second than before: at 100 additions a second to 400 segments, a tester saw a median of 4.7 s instead of 1.3 s, in one noisy run.

Test: `SegmentQueuesTest.theCoresLimitTheRewritesOfSmallSegments`.

**Still open on a saturated machine.** At a load average of about 120 on 32 cores, the tester's script failed before and after the fix of the probes: 3,010 and 2,624 additions had no reply in 90 s.
With less load, and the writer started on its two cores, a similar burst was acknowledged in 56-77 s. The work is CPU-bound, and an addition whose caller has left still runs. No further fix was attempted.
