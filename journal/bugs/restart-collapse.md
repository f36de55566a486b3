# Pointer reads starved the first catalog snapshot

**Problem.** After a restart of 24 readers under load, 0cd6bf2 answered almost nothing for the rest of the run. A poll marked the store
as reachable before it had loaded the snapshot. Every check then took the path for an unusable head: up to 200 verified pointer reads a
second, of several GETs each, in a JVM that had compiled nothing. They took the CPU time that the load needed.

## Options

| Option | Result |
| --- | --- |
| No pointer reads while the first load holds the follower's lock | A prototype ended the collapse. It leaves gaps: while the head is decoded, between failed loads, and until the next poll confirms a load of over 1.9 s. Reloads are not covered. |
| No pointer reads during any load | Not built. A warm reader would refuse its hottest segments during a reload, and all of them if the snapshot never loads. |
| A token bucket whose rate follows the poller's phase and the store's throttling (a9370b6b) | Chosen |

`FallbackBudget` allows no read until the first load is confirmed, the head is found unusable, or three loads have failed. It allows 10 a second during
a later load. Throttling halves it, because a rebuild scans `pointers/` under the same request limit. A read beyond the budget is refused and not queued,
so the next token goes to a segment in proportion to its requests. Loads that keep failing are 1.9 s apart; each poll used to start one.

## Measurements

`roost bench --scale rack --seed 7301 --echo-duration 3 --warm-up 55 --duration 110 --scenario restart@75`, alternating on 32 idle cores.

| | 0cd6bf2 | a9370b6b |
| --- | --- | --- |
| Failed checks of 3.96 million, in thousands | 2,413, 2,417, 2,416 | 376, 322, 356 |
| All readers ready, s after SIGTERM | Not within 90 | 61, 54, 54 |
| p99 before the restart, ms | 4.0, 4.2; one run printed none | 3.9, 4.2, 4.0 |

The remaining failures were not analysed here. The readers drain into each other first, and then serve without a placement.

With the store read queue too (c090211d), on seed 8412 with `--warm-up 70 --scenario restart@100 --writers 1`, alternating:

| | 0cd6bf2, three runs | c090211d, two runs |
| --- | --- | --- |
| p99 before the restart, ms | 3.73, 3.58, 3.60 | 3.58, 3.58 |
| Reader CPU time a check then, µs | 168, 151, 180 | 170, 163 |
| Failed checks, in thousands | 2,052, 2,048, 2,055 | 365, 370 |
| Last failed check, s after the last port opened | Until the end, at 50 | 19, 21 |
| Misses and failures under 1%, s after that port opened | Not within 50 | 24, 27 |
| Reads of each global segment | 20-26 | 23-24 |

One run of 0ac20c48, which has the [fleet's fixes](../decisions/fleet-simulation.md), on another machine, seed 9177 and no writer: all readers were ready 28 s after SIGTERM. Checks failed until 7 s after the last port
opened, misses were under 1% after 12 s, and the global segments were read 5.4-8.8 times. 380,000 checks still failed, 277,000 of them in the 10 s before that port opened.

`.ci/checks/restart` does not reproduce the collapse itself, which depends on the number of cores. It delays the snapshot by 1 s and counts pointer reads:
0cd6bf2 sent 149, and the limit is 24.
