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

## Exact rules in 0.6.0

### Concurrency

`Client` is blocking and thread-safe. `AsyncClient` has the same methods for asyncio. It runs up to 2,048 single checks, 400 batches,
400 other queries and 400 calls to writers at a time, and further calls wait. After `fork`, a child opens its own connections.

A client is bound to the store that it first reached, and treats a reader or writer of another store as unavailable.

### Unknown outcomes

Retries keep the load id and the start version. A load fails only if none of its attempts can still commit.

If a call runs out of retries, or is cancelled or interrupted as by `asyncio.wait_for`, the client first cancels its load or policy change, with one
attempt of up to `check_timeout`. It does not cancel an addition, or a load whose `load_id` you chose and may repeat.
A load that remains unsettled raises `OutcomeUnknownError`. Pass its `load_id` to `cancel_load`, or repeat it on any client.

Only success, `ConflictError` or an addition's `SegmentNotFoundError` settles such a repeat. Any other error is the `__cause__` of another `OutcomeUnknownError`.
So are `overloaded`, `store_unavailable` and `corrupt_data` for a load that was sent, since a balancer may have tried another writer first.

A repeat needs all its ids again. It raises `ValueError` for an iterator that an earlier call has consumed, or for another row count.

To learn the outcome of a cancelled or interrupted call, give it a `load_id`. Then call `cancel_load`, or
repeat it on the same client, which remembers the starts of its last 100,000 unsettled loads. Another client knows the start
only if the first call reached the store.

### Errors

The client retries network failures and HTTP 429, 502, 503 and 504 on the next server, after the server's hint or a
jittered backoff. Every other failure, and a response of the wrong shape, raises a `RoostError` with a `code`. No
failure is reported as "not a member". After an error that may be one server's, such as `unauthenticated`, the next call uses another.
After each round over the URLs, requests go to the next address of a host name. While connections fail, the client
returns every 2 s to the last server that responded.

During a count, split, page or large batch, the client probes its reader's `/healthz` every 2 s. If a probe finds no route or gets no answer in 5 s, and
another URL or address answers `/readyz`, the call moves there, at most four times. Reads of a history or policy treat their writer alike.

| Exception | Meaning |
| --- | --- |
| `SegmentNotFoundError`, `VersionExpiredError`, `ConflictError`, `GuardRefusedError`, `PermissionDeniedError` | The error code of that name |
| `OutcomeUnknownError` | The load may have been published, or may still be. Repeat it with the error's `options`. |
| `RoostError` | Any other code, `unreachable` or `invalid_response`. `retry_after` is set if a later attempt may succeed. |
| `TypeError`, `ValueError` | An invalid id or segment name, a consumed iterator, or a file that changed during its upload. This call published nothing. |

`.ci/checks/python` runs ruff, mypy, both kinds of installation and the tests.
