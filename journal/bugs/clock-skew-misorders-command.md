# A clock that was up to 3 s behind lost an addition

Found by an independent model tester, in the review of [the start of a load](../decisions/load-start.md).

**Symptom.** A writer's clock was 2 s behind. It acknowledged an addition that was sent while a `publish --remove` on another machine waited
for its first read, and the command then erased it: 3 of 8 runs on real processes, and none of 8 after the fix.

**Cause.** A new process cannot prove the order of a version that took less time than its own first read. Wall clocks decided, and the store's
clock, in whole seconds, detected only a skew of over 3 s.

| Option | Assessment |
| --- | --- |
| Conflict without a proof | Refuses an addition through a writer that is followed at once by a command. Not built. |
| Delay every commit until 1.5 s after its request | Needs no clock, but a caller could send only one load every 1.5 s. Not built. |
| Count a command from its first request | Its first read ends 0.1 s after that, but cold TLS needs a hook below the SDK, and the start-up stays exposed. Not built. |
| Measure the store's clock finely | Chosen |

**Fix.** `StoreClock` reads the store's `Date` until its second changes, which bounds it to about two round trips. Each version records an upper bound of its
send time on that clock, and a later load takes a lower bound of its own. Wall clocks order the two only if those bounds agree. A slow or lost response only
widens them, which can cost a conflict. A loss now needs both skewed clocks and a jump of the store's, which a new process cannot tell from an old version.

On a store without latency the error of the bounds exceeds a whole load. A load of under 100 ms therefore counts as if it had taken 100 ms.
**Wrong guess: the fine check replaces the coarse one.** With that tolerance it accepted a short load from a clock that was 30 days behind, so both apply.

A model tester's review showed that a writer extrapolated a measurement for 30 s after a step of the store's clock, or a suspension of its own machine.
Each version now reads the time once more beside its upload, which detects a step of over a second unless that read is late or lost.

**Tests.** `LoadStartTest.commandUndoesNoLaterLoadOfAMachineWhoseClockIsBehind` and `StoreClockTest`.

**Cost.** A process reads the store's time with LISTs for up to a second before its first commit, unless its load has already taken 1.5 s, and again every 30 s
while it publishes or runs as a writer. Each version costs one more LIST, and its record grows by about 30 bytes. One run of each release, on two shared cores and with separate monotonic clocks:

| Store latency | Mean of 25 `publish --remove`, before and after | Conflicts in 178 consecutive loads across machines, before and after |
| --- | --- | --- |
| None | 1.65 s, 1.91 s | 1 and 1, each a new writer's first request |
| 20-80 ms | 2.30 s, 2.71 s | 0 and 0 |

On MinIO a model tester measured a median of 1.30 s before and 1.97 s after, in one run each. With 1.8 s of skew, its commands erased 20 of 20 later additions
before and none after, and about 250 consecutive loads across machines had no conflict.
