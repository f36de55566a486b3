# Event time

## Problem

Arrival order cannot order consent. An old re-subscribe that arrived after a newer unsubscribe made the person mailable. A nightly export conflicted with the stream as a replacement,
undid re-subscribes with `--add`, and lost unsubscribes with `--allow-removals`.

## Where the times are kept

| Option | Cost |
| --- | --- |
| A time for each id, beside each version | About 10 bytes an id, so 500 MB to rewrite each second for a list of 50 million. Re-subscribed ids need one too. Not built. |
| The same as a log-structured table with compaction | A late event costs a few reads whatever its age. It needs a new kind of object, with its own collection, backup and repair. Not built. |
| **The times in each update's recorded ids, and the greatest so far in its record** | Nothing for an event in order. A late one reads 2 objects for each later version, and none if it precedes the latest replacement. Backups copy both already. |

Updates that are at most 8 versions late share their batch's reads, one round trip under the lock. Later ones, and exports, search before they queue, and only catch up under the lock.
No cache of events was needed. By calculation, at a version a second, a load that is 6 hours late reads for 17 s. A list without exports pays 8 minutes for an event that is a week late:
that is the case for the second option.

A replacement needs no order among the later events. It collects their ids in a bitmap, and those keep the base's membership, which is already right.

## Ids without a time

A list that gets the policy has ids whose times nobody knows.

- **As infinitely old:** a stale re-subscribe then removes an acknowledged unsubscribe. Rejected.
- **As a replacement at the policy's start:** it supersedes every unsubscribe that is still in a queue. Rejected.
- **Chosen:** no removal before that version's publication counts, and every addition does. It errs toward not mailing, and the next export makes the list exact. An empty version sets no such limit, so a backfill starts from one.

The same rule covers a repair's version, a deletion and a policy that was off for a while, with no code for each.

In 0.7.0, an undated version [protects only its own ids](undated-ids.md), and a repair [keeps the events](../bugs/untimed-version-drops-events.md).

## Smaller choices

- A missing or future time is `guard_refused`, not `invalid_argument`, because its cause can end. The guards' abort records make it final for a load id.
- An export that drops ids after an addition still needs `allow_removals`. Its time may be overstated, and the flag endangers no event after that time. Events in transit need [the watermark](../bugs/snapshot-start-drops-late-unsubscribe.md).
- A timed update is always a combined version, even alone. A single load's record identifies it by the applied ids, which lack the superseded ones.
- The policy is the format's first named extension, so pointers keep format 3.

## Found by the property test

`EventTimeTest` delivers random events and exports in random orders and batches, and compares each version with the rule. Seed 4 failed: a request reduced its events to one for each id
before the limit above was applied. So a removal that did not count superseded an addition, but only if both came in one request. A request now keeps an addition and a removal for each id until then.
I first blamed the test's clock.

## Found by review

An export kept the later events that it had read before a deletion or a repair, and so dropped ids of its own input (092be7a8). I had seen that case and judged it harmless.
A repeated freeze with another time returned its original version instead of an error.

## Measured

One run on three cores that other jobs shared, so only its correctness counts: two writers, a store with 20-80 ms, a list of 1.1 million ids, and 10 Python requests a second of 1,000 events on 200,000 ids.
Events were 0.5 s late on average, and 20 s in every twentieth request. Two exports, 15 and 28 s old, landed meanwhile, and each writer was killed once.
All 400,000 events were acknowledged in 41 s, with a median of 2.0 s and a p99 of 7.2 s, and no id was wrong.

## Found by reading

An export reads the later events before it takes the lock, and kept them if a deletion or a repair came in between. Their ids then kept the new base's membership,
so an id that both the export and a later event added was missing. A version without a time now discards what was read before it.

## In the fault test

A second review of the rule's code found no loss. The fault test now sends events, updates and exports on 16 ids, late, tied and repeated, through the writers and the balancer. Each load is its own `source`,
so the history says which loads a version holds, and the checker computes every version from their times alone. An export is modelled as an event for each id.

`@latest` is checked on this segment only, right after each acknowledgement. In the common query stream it would make readers switch, and so hide one that stays stale.

With the other callers' 4 s timeout, a short run on two cores acknowledged only 5 of 70 calls: the store is never free of faults. With 30 s for most calls, and loads until the run ends, it was 181 of 221.

A run with two planted faults found both: plain checks in place of `@latest` missed an acknowledgement in 321 of 342 answers, and events that ignored the latest export gave 85 wrong reads.

## Exact rules in 0.6.0

The details behind docs/event-time.md.

A time is RFC 3339 with an offset, after 1970, and counts in microseconds. These loads conflict with nothing but a base that they name, and fail
after a deletion that follows their start version. `superseded_count` is the number of the request's events that a greater time had already overruled.
Without a load id, a refusal does not bind other copies of the request.

- An event in order costs no extra request. A late load reads two objects for each version that has a later event, 128 at a time, while other updates continue.
  An event from before the latest replacement reads none. One that needs a lost record gets `invalid_argument`, and one that is older than the kept updates `version_expired`.
