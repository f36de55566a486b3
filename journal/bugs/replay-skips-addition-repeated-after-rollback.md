# The replay dropped an addition that was repeated after a rollback

Found by an independent model tester.

**Symptom.** A rollback had undone an unsubscribe, and its redelivery had applied it again. After a restore from before the rollback and the manual's replay, the id was absent.
The replayed addition was acknowledged with its undone version, and so was every later redelivery.

**Cause.** A backup has no replaced objects, so the manual turned a rollback into a replacement with the same ids. A rollback also undoes load ids, through its note `rollback_of`. A replacement does not.

**Fix.** `roost rollback NAME VERSION --ids FILE` is a real rollback whose caller supplies the target's ids. The version's record still has its descriptor, so other ids are refused.
The request differs from a plain rollback's, because that one's `version_expired` is final for the load id.

| Rejected | Why |
| --- | --- |
| Treating a replacement as a rollback if an earlier version had its ids | An export that drops an id on purpose looks the same, and a redelivery would then put the id back. |
| New load ids for the additions after a rollback | It misses the redeliveries that arrive after the replay. |
| Backing up replaced objects | A busy 100 MB list retains about 200 GB. |

**Tests.** `ReplayTest.anAdditionThatARollbackUndidAppliesAgain`, its generated histories, and `AdminCommandTest.aReplayedRollbackTakesTheIdsOfItsTarget`.

**Cost.** One option. The operator needs the target's ids, as before. The old step still gives the old result, since Roost cannot tell its request from an export.
