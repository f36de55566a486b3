# Ending requests at their deadlines

**Problem.** Admission used a request's deadline only to limit its queue delay. [A lost future](../bugs/throttled-block-hangs-checks.md) left a request without a reply, and nothing reported it.

**Decision.** All three protocols wait for work in `Connection.whenComplete`. If the future is not done, it joins a linked list of its event loop, which one task sweeps every 100 ms while the list is not empty.
An expired request is cancelled as its client would cancel it, which releases its reservations. It gets `overloaded`, a count and a log line. A cached check never reaches the list.

| Option | Why not |
| --- | --- |
| `orTimeout` on each future | One scheduler's lock for all event loops, twice for each miss, and a timeout does not cancel the work behind the future |
| A scheduled task for each request | A heap insertion and removal for each miss, for an accuracy that nobody needs |

HTTP and RESP scans have no deadline. `Roost-Timeout-Ms` is documented for checks, and its default of 60 s would end counts and exports that work today.

A slow store also makes requests outlast short deadlines, so a count above zero is not always a bug.

**Tests.** `DeadlineMonitorTest` and `WaitingRequestTest.httpAndNativeChecksEndAtTheirDeadlines`.
