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

**Still open if the writer gets fewer cores than its JVM counted.** The tester's script starts the writer on all of the script's cores, here four, and then confines it to two. Each row is one run.

| Build | Cores that the JVM counted | Acknowledged | 429 | No reply in 90 s | Slowest `/healthz` |
| --- | ---: | ---: | ---: | ---: | ---: |
| c21514fb | 4 | 368 | 99 | 3,533 | 30 s |
| a2924b4c | 4 | 584 | 118 | 3,298 | 3.3 s |
| a2924b4c | 2, by `-XX:ActiveProcessorCount` | 4,000 | 0 | 0 | 1.0 s |

The likely cause is that the limit of 32 rewrites a core is then twice too high, so that they starve the compiler again. No profile confirms it, and the option also sizes the JVM's own threads and applied to the store.
From the code, the 429 comes late because its timeout starts at the segment's queue, after the read of the pointer and the parsing. An addition whose caller has left still runs. No further fix was attempted.

The control, with 64 additions at a time, passed on both builds: 466 were acknowledged in 40 s on the first and 284 on the second. That difference has not been measured again.

**Wrong guess.** Two earlier failures, with 3,010 and 2,624 unanswered additions, were blamed on a load average of 120. But the script also failed on an otherwise idle machine, whose load average it raised to 86.

`jcmd Thread.dump_to_file` during the burst crashed the writer's JVM (Temurin 25.0.3, SIGSEGV in `GetThreadSnapshotClosure`), in the only try. That run is not in the table.
