# A redelivered addition applies again after a repair (partly fixed)

An independent model reader listed it from the journal. An id is added and later removed. If the store then forgets the addition, its redelivery puts the id back. That had three triggers.

| Trigger | State |
| --- | --- |
| A replay under new load ids | Fixed. The replay repeats each addition under its original id too. That changes no id, but records the load id. |
| `repair --object` that selects a version before the addition | By design. The operator has declared both loads lost, and the redelivery is how the addition returns. A replay of the removal ends it. |
| Both copies of a history record are lost | Open, unless `repair --from` finds the record in a backup |

**Why the last one stays.** Suppose that the lost record was the addition's. The store then holds the same keys as one in which another load had that number, and the request is that of a new unsubscribe, which must apply.

If it was another load's, the repair still undoes every earlier load id. These options were considered, and none was built:

| Option | Why not |
| --- | --- |
| Undo nothing | A caller that resends its stream applies the forgotten removal again and [skips the later addition](replay-across-history-gap.md). That loses an unsubscribe, whereas this bug repeats one. |
| Undo only the loads after the lost record, where its successor's links prove that it was no rollback | A record is lost from the archive, so recent loads follow it, and those are the ones that get redelivered. |

A segment with [event time](../../docs/event-time.md) needs no load ids: there a redelivery is superseded, or refused if it needs the lost record.

**Tests.** `ReplayTest.aRedeliveryAfterAReplayByTimeChangesNothing`, and `VersionGapTest.expectedFailureRedeliveryAfterTheRepairOfALostRecordChangesNothing`.
