# What the fixes of 0.7.0 cost

The fixes were timed together, against 0.6.0 (932d20be), alternating, three runs each on an idle 32-core VM. No fix was timed alone.

## Unsubscribes

`bin/roost bench-unsubscribe --kills 0 --removal-rate 50`, on b5507a72, which precedes the writer's check of each connection. No update failed or was lost.

| p99, s | 0.6.0 | b5507a72 | Target |
| --- | --- | --- | --- |
| Addition acknowledged | 1.27, 1.23, 1.26 | 1.41, 1.44, 1.39 | 1.5 |
| Removal acknowledged | 1.41, 1.38, 1.38 | **1.60, 1.62, 1.58** | 1.5 |
| Addition on every reader | 2.45, 2.42, 2.46 | **2.52, 2.54, 2.51** | 2.5 |

The likely cause is the two round trips of [the confirmation of the store](../bugs/bound-load-commits-in-another-store.md). They no longer wait for a pointer read that returned a known ETag.

## Checks through a restart of all readers

`bin/roost bench --scale peak-local --warm-up 70 --duration 150 --echo-duration 3 --writers 2 --scenario restart@160`, on e9edd277. One small change to the writer's check of connections followed.
With this duration the ports reopen just as the burst begins, so the figures do not compare with longer runs. No answer was wrong or stale, no warm check failed, and RSS peaked at 488 of 512 MiB.

| | 0.6.0 | e9edd277 |
| --- | --- | --- |
| p99 of the worst 10 s before the restart, ms | 4.7, 3.9, 4.2 | **6.9**, 4.4, 4.1 |
| Checks failed in the first start, thousands | 235, 180, 172 | 224, 163, 258 |
| Seconds of failures after the last port opened | 15, 17, 15 | 14, 15, **19** |
| Checks failed in the restart, millions | 1.89, 1.76, 1.63 | 1.57, 1.77, **2.07** |
| p99 in the last 10 s, ms | 2.8, 2.9, 3.2 | 2.8, 2.3, 2.6 |

Each median of the first four rows lies within the range of 0.6.0. The run with 6.9 ms waited about four times as long for its host's CPUs as the next, and had 4% misses for 10 s; whether the two are related is unknown.

Not timed this way: unpipelined RESP, which has two more system calls for each write, cold iteration, and a backup of 40,000 segments. An unchanged backup of 4,000 took 15-17 s instead of 3 s on busy cores.

## After the confirmations of known pointers were removed

e8f9df0d alternated three times with 0.6.0 on the development machine, which ran nothing else. Removals were acknowledged in 1.34, 1.34 and 1.36 s at p99, against 1.34, 1.38 and 1.35.
Additions took 1.21-1.23 s against 1.21-1.24. So that cost is gone.

## After the catalog left the heap

5504d14f alternated with c21514fb on 32 idle cores, with seeds 9471-9473 and `--scale peak-local --warm-up 70 --duration 280 --echo-duration 3 --writers 2 --scenario pause:zone@222+25 --scenario restart@300`.
It has the catalog outside the heap, the checks of readers' store connections and [the fixes for a paused zone](../bugs/paused-zone-is-slower.md), but not the later ones of the warm-up, the outage and the writer's accept path. No answer was wrong or stale.

| | c21514fb | 5504d14f |
| --- | --- | --- |
| p99 of the worst 10 s without a fault, ms | 8.1, 5.6, 4.3 | 6.1, 4.5, 4.1 |
| The same while a zone is paused | 107, 45, 29 | 12, 33, **63** |
| The same in the 42 s after it | 8.9, 18, 4.1 | 4.0, 16, 6.5 |
| Checks failed in the first start, thousands | 189, 209, 229 | 192, 164, 222 |
| Checks failed in the restart, millions | 1.51, 1.10, 1.09 | 1.24, 1.25, 1.49 |
| Seconds of failures after the last port opened | 10, 7, 8 | 7, 8, 10 |
| Reader CPU over the whole run, µs a check | 52, 50, 50 | 49, 50, 49 |
| Publishes, p99 in s | 1.9, 1.8, 1.9 | 1.8, 1.9, 1.8 |

The ranges overlap in every row, so these runs show neither a cost nor a gain. The host was busier than in the earlier runs: the cores waited 48-292 s for it, against 17-138 s.

e5760d20 alternated with c21514fb in `bench-unsubscribe --kills 0 --removal-rate 50`. Additions took 1.37, 1.30 and 1.37 s at p99, against 1.43, 1.26 and 1.34.
Removals took **1.52**, 1.45 and **1.53** s, against **1.57**, 1.40 and 1.46, so on that machine both miss the target of 1.5 in some runs. No update failed or was lost.
