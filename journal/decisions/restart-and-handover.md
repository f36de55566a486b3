# Restarts and handovers

**Problem.** After a restart of all at `rack`, each global segment was read 5.4-8.8 times. In the simulation, misses climbed from 6% to 35% through a rolling restart (seed 71).
Nobody had reviewed the state machines.

## What the review found (f767af0f)

| Fault | Fix |
| --- | --- |
| A page kept its rank for 5 s after its role ended, and each change of members restarted that time. Its count then kept it for 10 s more. That was seed 71. | The hold is gone, since a holder keeps its role until the switch, and the count is cleared |
| A new planner counted members that had not reported to it as warm | They are awaited |
| The warm timeout ran from the first joiner, so a late one served cold | It runs from the last change, up to 30 s. Admitting joiners one at a time was not built: it moves data twice. |
| An overloaded holder was never warm, and so delayed the joiner that would relieve it | A member is awaited only for what it gains |
| A rule served after one second, warm or not, and a list of moved segments patched the misses | Readers report the segments that they are loading |
| A restarted fleet answers few checks, so its rates collapsed: one global segment went from 5 replicas to 1 and back to 6 | The saved rates stay until most readers are warm (1deeb879) |

These were measured only together, and beside a new prefetcher.

## Who reads the store

"The first responsive replica" repeats a read whenever a better-ranked replica starts, about ln N times. The planner now lists the cold members in the order of arrival, and the earliest replica loads.
Waiting for an absent first replica was rejected on paper: every check needs the global segments, so one straggler would fail them all.

| Six readers on six cores, one run each | Reads of the three global segments |
| --- | --- |
| Before | 6.0, 4.0, 6.0 |
| The earliest replica loads | 3.7, 6.2, 5.3 |
| A check waits for a hot prefetch, and a refused fill does not read the store (2e46465b) | 2.0, 1.0, 2.0 |

**At `rack` the target of 1.5 is missed:** 1.0-6.5 reads, and at least 4 for the segments on all readers. The cause is not established.
A log of six readers suggested that callers leave a loader that misses pings while it compiles, so readers that start together wait 2 s for each other.
Never bypassing (1f57a65f) gave 2.3-9.2 reads and 421,000-537,000 failed checks instead of 400,000-411,000, beside other changes, and was removed.
Counts were a wrong guess: a segment that they use was read once, and one that they do not use six times. Not examined: hedged store reads, and a loader's reads that bridge cached pages.

`SlowPeerDetector` is gone. A FILL request is a `HedgedCall`, and leaves a silent loader after 2 s. One reader with slow data reads now costs its peers' fills 2 s, where the detector took 0.4-1 s.
A forwarded check first waits 3 s for that reader's store timeout, so it can miss a deadline of 5 s. [That is fixed](stalled-store-reads.md).

## Ready at once, or only when warm

48e609cf refuses every query until the reader is warm, so that prefetch has the whole store. The kept design answers at once and refuses the misses that the store cannot take; only `/readyz` waits.
`roost bench --scale rack --warm-up 40 --duration 48 --store-reads-per-reader 100 --scenario restart@43`, seeds 5310-5312, alternating on 32 idle cores, both on 94eca6d6:

| | Only when warm | At once |
| --- | --- | --- |
| Failed checks, thousands. About 320 fall in the time without readers. | 965, 818, 895 | 401, 411, 400 |
| Last failure, s after the last port | 23, 18, 21 | 18, 16, 20 |
| Misses and failures under 1%, s | 23, 18, 20 | 19, 19, 21 |
| Three readers, 2 GiB, 300 GET/s, one run: seconds of traffic failed, and until under 1% are slow | 25.7, 32 | 12.3, 24 |

Misses fill a cache as fast as prefetch does, because each reads its block and they sample the pages by hits.

## The tail of failures

Eight seconds after the ports opened, misses were below half of the store's limit, yet 5-400 checks a second failed for ten more. The first guess, that prefetch precedes misses in one reader's queue, was wrong:
by then a prefetch has under one expected hit. Readers' limits are unequal, and the prefetch of those with high ones keeps the store throttling those with low ones.
In `ThrottledFleet`, 24 readers with 1,200 misses/s share 2,400 reads/s:

| Tokens for such a prefetch | 1 | 2 | 4 (chosen) | 8 |
| --- | --- | --- | --- | --- |
| Misses lost in 10 s, four seeds, within about 30 | 103-309 | up to 75 | up to 20 | up to 22 |
| Prefetches, thousands | 22.5 | 22.1 | 22.0 | 22.0 |

## Equal limits

The token cost did not end the tail. With the client's real retry budget in the simulation, it showed the cause: 10 s into a restart, nine readers had limits of 28 to 260 reads/s.
Both steps of the controller are proportional to the rate, so only its increase of 1 a second evens them, with a time constant of 100 s. The reader with the low limit refuses misses while the others prefetch,
and a reader that only prefetches raises its limit until the token cost is void.

A larger increase would raise the throttled share, which the polls cannot afford, and larger steps only add noise (both calculated). The planner can simply know: readers report their limits, and move toward the geometric mean.

| Last failed check, s after the restart | Before | After |
| --- | --- | --- |
| Simulated: nine readers of `rack`, 900 GET/s, seeds 1-4 | 24, 18, 25, 28 | 17, 16, 15, 18 |
| Real: `rack`, 100 GET/s a reader, from the last open port. Seeds 7711-7713, alternating on 32 idle cores; the first run had a busy host. | 11, 10, 9 | 10, 8, 7 |
| There, failed checks of the first start | 11, 2,252, 1,864 | 890, 1,659, 981 |
| There, reads of the most read global segment | 4.0, 4.2, 3.9 | 1.1, 3.0, 4.9 |

Those runs ended 23 s after the last port, with 1.7-2.3% misses in seconds 11-21, so they do not show the time to 1%.
What remains is demand: misses take all the store's requests until the last failure, and a third of them read a directory and then a page. Reading objects of up to 2 MiB whole under a limit would save those, and was not built.

One of 90 simulated restarts also left a ready reader with 62 misses a second too many. It had answered for a peer that started 5 s later, and the counts of those pages kept its own out for 10 s. A change of members now clears them.

## 200 readers under 20,000 GET/s

`roost bench-cache --scale full --cache 3300MiB --sampled-readers 6 --duration 60`, one simulated run each. The lowest possible misses are 0.38%.

| | Last failed check, s | Failed | Misses by 10 s, % |
| --- | ---: | ---: | --- |
| First start (`--warm-up 0`, seed 9303) | 5 | 0.002% | 8.2, 3.1, 2.5, 2.3, 2.1, 1.8 |
| Restart (`--warm-up 90 --restart`, seed 9301), before equal limits | 28 | 10.1% | 69, 26, 7.0, 4.0, 2.3, 2.0 |
| After them | 21 | 7.6% | 67, 18, 5.7, 2.8, 1.9, 1.8 |

The fleet recovers, but a restart misses both its targets, and is worse than a first start. 72% of its misses need a directory first. The model may cause that, since a modelled peer gives no directory or page
until it is ready; I did not find out. The caches are a third full after a minute. [A later run](fleet-sizing.md#the-restart) has 200 real caches.

## Results

`rack` with 100 GET/s a reader, seeds 6420-6425, with the token cost and while readers never bypassed each other. Three of the six runs had a busy host.

| | Three runs | Target |
| --- | --- | --- |
| Restart of all: last failure, s after the last port | 13, 12, 11 | 10 |
| Misses and failures under 1%, s | 19, 18, 17 | 30 |
| First start: second of the last failure, six runs | 9-13 (10-20 before) | 15 |
| A zone leaves and returns: failed checks; rise of misses, and in the worst 10 s | 0; 0.24, 0.24, 0.28; 0.27, 0.28, 0.34 | 0; 0.3 |
| Rolling restart, of which 50 s cover two readers | 0; misses stay at 0.49-0.50% | 0; 0.3 |

A reader with its own share was once ready beside cold peers, and half of the checks that it received failed. It now waits for them too.

## Size

The machines returned actions and took events, which wrote each call three times, and [once lost them](../bugs/planner-lost-its-actions.md). The simulation injects the interfaces anyway, so they now call those directly (6978b3bb).
Their timeouts are multiples of one value, in ticks. That did not bring `reader.fleet` back to its size at 0cd6bf2: it has 3,572 lines against 2,698, and 19 constants of time against 29.

## What a review found weaker

- The simulated client retried without a budget or a deadline. It now runs the real `HedgedCall`, and 500 seeds pass. Of 60 drains of one of two readers, seed 46 fails 1,121 checks:
  half of its hot data does not fit, and it misses about 600 times a second where the store allows 230.
- `HANDOVER_MISSES` has its original definition again, and 48 of 80 seeds miss it. `HANDOVER_EXCESS` subtracts the estimate of the lost capacity, and 8 miss it.
- The model notices a paused loader within 100 ms, where real readers take 0.1-1.5 s.
