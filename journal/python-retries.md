# Retries in the Python client

## Problem

b4ced8b's client fixed only the load id. Each attempt took the version that was current when the writer read it. So a
replacement whose 409 was lost succeeded on its retry and dropped an acknowledged addition, as did one whose generator
ran during the addition. A removal could raise `ConflictError` while its first attempt, at a paused writer, could still commit.

## Design

A load reads its start version before its input, and sends it with every attempt. A conflict then holds for all attempts.
Any other error is a failure only if every attempt was refused with one of Roost's own codes, or was never sent. A
proxy's JSON error and `internal` leave the outcome unknown. The logic is a generator without I/O, which both clients drive.

| Question | Decision | Rejected alternative |
| --- | --- | --- |
| What fixes the version? | `start_version` | `base`, which b4ced8b copied from `outcome_unknown`. It waives the replacement guard, and makes a removal conflict with every addition. |
| The read of the start version is slow | It is repeated with `age_ms` until one takes at most 100 ms. That tolerance doubles each time, so a slow network ends the loop. | `age_ms` only after a failover. A paused writer answers the first request, but from after its pause. |
| `age_ms` on the first attempt? | No | With it, clock skew between publishers could make any load conflict with an earlier one. |
| A margin in `age_ms` for the request's own delay? | No, so a load can start up to one tolerance after its call | With it, a load would conflict with one that another client finished just before. |
| Skew selects a version before the client's own publish | The last-seen version at the call is a lower bound | |
| Repeating an unknown outcome | `error.options` has the load id, the start version and a flag that an attempt is unsettled | Without the flag, a refused repeat would be reported as a failure. |
| Cancellation | It propagates. The client remembers the options by segment and load id, which also protects a repeat with only `load_id` and `base`. | Raising `OutcomeUnknownError` in its place breaks `wait_for` and task groups. |
| A file changes between attempts | It is opened once, and its length and modification time are checked before each block | Opening it again sent other ids under the same load id. |

The cost is a second request and a store read for each load that names no version.

## Connections

| Fault of b4ced8b | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| Wrong answers after `fork` | Children shared a keep-alive socket | The pool and the lock are per pid | 7 to 48 wrong of 1,600 | 0 |
| Cancelled checks left sockets open | httpx's pool keeps some connections of cancelled requests | A call has its own httpx client, which cancellation closes | 598 sockets after 4,915 cancellations | 8 after 4,170, with 8 tasks |
| 5,000 concurrent additions timed out | No limit, and the pool scans all connections for each request | The same, with 400 calls to each service at a time | 849 acknowledged in 61 s | 5,000 in 27 s, with 20 s of client CPU |

The last column is one run each, with Python 3.13 on three cores of a busy machine. The earlier figures are from other
runs, and the two changes of the last row were not measured separately.

## The send recipe

It used the campaign's name as segment and load id. Load ids outlive a deletion, so a second send got the first audience.
A new load id alone would replace the version that an interrupted send still pages through. Each send now stores a
random segment name in its durable progress before it freezes. The repair recipe had a fixed name too, and compared
against a reader that could still serve the good version, in which case it restored nothing.
