# What the fixes of 0.7.0 cost

The fixes were timed together, against 0.6.0 (932d20be), alternating, three runs each on an idle 32-core VM. No fix was timed alone.

## Unsubscribes

`bin/roost bench-unsubscribe --kills 0 --removal-rate 50`, on b5507a72, which precedes the writer's check of each connection. No update failed or was lost.

| p99, s | 0.6.0 | b5507a72 | Target |
| --- | --- | --- | --- |
| Addition acknowledged | 1.27, 1.23, 1.26 | 1.41, 1.44, 1.39 | 1.5 |
| Removal acknowledged | 1.41, 1.38, 1.38 | **1.60, 1.62, 1.58** | 1.5 |
| Addition on every reader | 2.45, 2.42, 2.46 | **2.52, 2.54, 2.51** | 2.5 |

The likely cause is the two round trips of [the confirmation of the store](../bugs/bound-load-commits-in-another-store.md). A response need not wait for a pointer read that returned a known ETag; that was not tried.
