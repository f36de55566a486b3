# Which ids an undated version protects

## Problem

A list that adopts event time has ids whose times nobody knows. They count as added when their version was published, at the *floor*.
0.6.0 could not tell them from other ids, and ignored every removal before the floor. In an independent model tester's backfill of 1,500 events on 300 ids, 111 ids were wrong.
The version's object is collected after its retention, but an earlier event may arrive at any time.

## Options

None of the rejected ones was built.

| Option | Why not |
| --- | --- |
| Keep the object until an export passes the floor | Collection, backup, repair and erasure would each need a rule for it. A list without exports would keep erased ids for ever. |
| Store a copy with the update ids | Those hold 2^20 ids, and lists have 50 million |
| Refuse events before the floor | The first events after the policy change are all in transit, and the Kafka consumer would stop |
| **Infer it from the recorded events** | Chosen |

## The rule

No event up to the floor is recorded for an undated id, because it is superseded. Every other id that becomes a member has a recorded event.
So a member without a recorded event is undated, and an earlier event on it is dropped. A non-member needs no such test.

- **Reads.** The test needs the ids of all updates since the undated version. Read for each request, an ordered backfill would be quadratic, so a publisher caches them as one bitmap and extends it.
- **Exports.** My first design missed that an export before the floor adds ids without recording them, which would then look undated. Counting its ids as added at the floor keeps the order irrelevant,
  but ignores the removals between the export and the floor, which is the same bug. So such an export is stored as an update of the ids that it changes. That limits it to 2^20 changes, and a larger one is refused with the time that it must pass.
  It still appears as a replacement in an id's history, and is no addition for the guard.
- **Upgrade.** 0.6.0 recorded earlier additions of undated ids too, which breaks the inference. The note has a fifth field, the version whose members are undated. If it is absent, that is the record's own version,
  so all members at the upgrade stay protected as they were. Removals that 0.6.0 ignored on those members need an export after the floor. The format number is unchanged, and 0.6.0 ignores the field.

The first export after the floor ends all of this.
