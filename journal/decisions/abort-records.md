# Making failures final: abort records, policy revisions and format 3

## Problem

Up to 0cd6bf2 a load could commit after its caller had been told that it failed. A balancer left a copy at a stalled writer, the other copy was
refused, the operator relaxed the policy, and the first copy resumed. A stalled rollback erased a later addition, and a late write of a policy
overwrote an acknowledged one. Each earlier fix inferred from the connection or from timestamps whether a request was still expected
([closed-without-refusal.md](../bugs/closed-without-refusal.md), [abandoned-policy-change.md](../bugs/abandoned-policy-change.md)). The missing fact was the
failure itself: nothing in the store said that it had been reported.

## Decision

Two kinds of failure need different treatment.

- A **conflict** is a function of committed versions and the start version. Every attempt computes the same one, so it needs no record.
- A **refusal** depends on state that can change, and a **cancellation** on nothing in the store. Both store a record, and then replace the pointer by CAS.
  The record stops attempts that read the pointer later, and the CAS those that read it earlier.

| Where a publisher learns of an abort | Cost to an ordinary load | Verdict |
| --- | --- | --- |
| Read the record after every pointer read | One more sequential request, always | Rejected |
| A counter in the pointer | None until the first abort, then two GETs a load for ever | Rejected: one cancellation would tax 300 additions a second |
| The latest aborts in the pointer, archived like versions | None for recent ones, but older ones need the same look-up | Rejected: it does not remove the look-up |
| A counter and a 2,048-bit Bloom filter in the pointer | Computed: 1% of loads after 100 aborts, 40% after 1,000 | Chosen |

Only the last was built. The filter is never cleared, so a segment with thousands of aborts pays one parallel round of GETs for each batch. The settings copy
has the filter too, so a restored pointer is detected and a repair keeps it. If both are lost, the filter is all ones.

A refusal's key includes the base, the overrides and the content. With the load id alone, a nightly job could not rerun a corrected export. Concurrent aborts of
one process share a CAS, or 300 clients that time out together would keep invalidating the CAS of the version that they wait for.

Not recorded, on purpose: `segment_not_found` of an addition without a start version. "Add, 404, create the segment, retry with the event's id" must deliver
the unsubscribe, and the retry has the same bytes as a stalled copy. Such a copy only adds ids.

## Failures that looked final and were not

Both were found by listing every error of a load and asking whether another attempt could still pass.

- **`version_expired` of a rollback.** Expiry is permanent, but another attempt may already hold the object in memory. It is recorded now.
- **A command's conflict** ([command-conflict-is-not-final.md](../bugs/command-conflict-is-not-final.md)). The command line now rolls back by the writer's rule. Its removal
  still conflicts with any later version, and cancels its load id before it says so.

## Rollbacks and deletions

A rollback could conflict with later updates, as a deletion now does. But a list with 300 additions a second could then never be rolled back. It applies
their recorded ids to its copy instead. Changing only the content would leave those updates "undone" in the history, so that a
repeated addition would be applied twice and could undo a later removal; hence the note `roost.reapplied_after`.

## Policies and the format

A policy has its own revision, because the pointer's changes with every version. A change names it and always raises it. After a lost response the
publisher reports success only for exactly the next revision with its values, and never sends the change against a later one.

Format 3 ends the trade-off in [old-publisher-drops-addition.md](../bugs/old-publisher-drops-addition.md): publishers no longer upgrade one at a time.
`publish`, `rollback`, `delete`, `policy`, `gc` and `rebuild-catalog` of the real f3adcc0, b4ced8b, b050df6 and 0cd6bf2, and `repair` of the last three, all failed
with "format version 3", and `verify` passed after a rebuild of the catalog. Later settings are named extensions, which readers ignore and publishers must know. Reserved
fields were rejected: a release that reads an event-time flag without obeying it needs another fence.

## Evidence

`LoadProtocolTest` runs 40 requests a seed as copies on separate publishers, with cancellations, policy changes, lost responses and late writes, and compares
each commit and reply with a sequential model. 600 seeds passed on the first run, which proved little, so each rule was removed in turn:

| Removed | Failing seeds of 60 |
| --- | ---: |
| The look-up of the record | 56 |
| The CAS after the record | 58 |
| The second look-up after a lost CAS | 39 |
| The same, for a batch | 3 |
| The record of a refusal; of one in a batch | 16; 10 |
| A rollback's updates; its note | 25; 28 |
| A deletion's conflict | 18 |
| A removal's conflict within its batch | 8 |
| An addition's win over an earlier removal in its batch | 6 |

The model has no collector and no long history. Directed tests caught the three other mutations: the expired target, the index of combined removals, and a policy change that compares values.

## Exact rules in 0.6.0

The details behind docs/storage.md.

So a publisher that refuses or cancels a load first stores an abort record, then adds the load id to the pointer's abort filter by CAS, and copies the settings.
The CAS ends the attempts that read the pointer earlier. If the load id has won meanwhile, the publisher reports that version instead.

Later attempts read the record only if the filter has their load id. It is a Bloom filter: after 100 aborted ids in a segment, 1% of the other loads
read two or three missing keys, and after 1,000, 40%. A cancellation's key hashes the load id. A refusal's also hashes the base, the overrides and the input.
