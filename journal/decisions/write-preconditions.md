# Writes state their own preconditions

## Problem

Release 0cd6bf2 listed four ways in which a write through a writer lost data: a delayed load undid a later one, a resent request was applied twice, a
write committed after its caller had given up, and a refused load was published later by a stalled writer. All four have one cause. The writer
inferred three facts that only the caller has: whether a request is new, what the caller had seen, and whether it was cancelled.

The inference used kernel receive times (`ArrivalSorter`), keepalive probes and `TCP_INFO` (`KeepAlive`, `DeliveryCheck`), markers under `requests/` and the
modification time of the settings (`PolicyChangeCheck`). Over twenty entries of this journal each repair one of these, and most name a remainder:
[load-start.md](load-start.md), [stalled-writer-reorders.md](../bugs/stalled-writer-reorders.md), [late-delete-removes-newer-marker.md](../bugs/late-delete-removes-newer-marker.md),
[partitioned-rollback-commits.md](../bugs/partitioned-rollback-commits.md). None can be complete, because "remove 7, sent now" and "remove 7, held in a proxy since before the addition of 7" are the same bytes.

## Options

| Option | Result |
| --- | --- |
| More inference | Each fix exposed another case. The code ends in 2b6f5856's parent. |
| Preconditions as an option | The default would still lose unsubscribes, and all the inference would stay |
| Preconditions as the only mode (2b6f5856) | Chosen. The writer's main code lost 2,238 lines and gained 825, much of them moved. It breaks bare `curl` writes to existing segments. |

[load-start.md](load-start.md) rejected a required `start_version` because "the client's read of it is just as late". That was a wrong guess. A late read
is harmless if the caller reads before it makes its input, and the clients prove that their read preceded the call.

## Decisions

- **The 428 offers no version.** A delayed response would hand out one that follows the caller's decision.
- **A bare replacement creates only.** It gets start version 0. The writer checks that before the load begins, because the store keeps a load id's
  first start version: otherwise the corrected request with the same load id would conflict forever.
- **`base=0` alone also gets start version 0.** It fits every tombstone, so a resent creation would undo a deletion, and a conflict would not be final.
  With a load id, the start record gives both guarantees.
- **The default load id is a digest of the method, the URI and the body,** in the form that holds its start version, so it needs no start record. It
  is used only where the start version is fixed. Otherwise the second addition of add, remove, add would count as a repeat.
- **Arrival order is no longer promised.** With start versions, an overtaken removal gets a conflict instead of undoing anything. So a load joins its segment's queue after it is parsed, and
  `SegmentQueues` lost its unready entries, the memory budget its callback, and the connection limiter its refusal of the accept backlog.
- **A closed connection still drops a removal,** but stores no abort: nginx closes its connection just before it resends.
- **Leftover `requests/` keys get no code.** They exist only for requests of the last 15 minutes before the upgrade, and nothing reads them. A sweep would cost every collection a listing forever.

## Which refusals need a record

A refusal must hold for a copy at a stalled writer. `Refusals` records those whose cause can end, keyed by the load id, the URI and a freeze's body.

| Refusal | Record |
| --- | --- |
| A guard of an upload, rollback or deletion | By the library, keyed by content, so a corrected export can keep its load id |
| Any guard of a freeze | Yes: a copy computes other ids from later operands, so the content key misses it |
| A missing segment or version, or a base or start version that does not exist yet | Yes |
| An expired version | Yes: a copy may have read it before it expired |
| Invalid content, `expect_rows` of an upload | No: every copy has the same bytes |
| A truncated or damaged upload | No: the correct response is to send the same request again |
| The missing segment of an addition without a start version | No: a redelivered unsubscribe has the same URI and must work once the segment exists. A late copy only adds. |

The cost is that an identical request stays refused after its cause has ended. The message asks for a new load id. A nonce for each call would avoid that,
but then a refusal of a second call would not end the first call's copies.

## What Python cancels

It cancels a load only if it generated the id and the load is no addition.

| Not cancelled | Why |
| --- | --- |
| A load with the caller's id | The documented recovery is to repeat that id. After a cancellation, a queue's redelivery would be refused forever. |
| An addition | A late one undoes nothing, and is usually an unsubscribe. Thousands time out together on an overloaded writer, and each cancellation is a pointer write. |

The cancellation has one attempt, on the next writer if the first has not answered, because the caller has already given up. A policy change is ended by
an empty change that names the same revision.

## Tests

`tools/known-issues/test_balancer.py` runs two writers behind nginx. A link holds nginx's request at a paused writer and hides the close from it, as a partition does.

## Cost

One-id additions to 100,000 ids, on a store of 20-80 ms, in three alternating rounds. Medians, with ranges, in milliseconds:

| Interface | 0cd6bf2 | 2b6f5856 |
| --- | --- | --- |
| HTTP with a load id (15 each) | 796 (670-959) | 809 (710-947) |
| HTTP without one (15): bare, and now with a read of the start version | 741 (664-796) | 824 (697-947) |
| Python (15) | 841 (811-951) | 842 (731-987) |
| Command line (6) | 2,097 (1,907-2,361) | 2,142 (1,993-2,666) |

The Python client of 0cd6bf2 runs every kind of load against the new writer. Only its `update_policy` gets 428.
