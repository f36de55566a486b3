# A deletion never succeeded beside a stream of updates

A known issue, listed by an independent model reader.

**Symptom.** Beside 50 additions a second, 60 of 60 deletions through a writer got `conflict`, each with a start version that had just been read.

**Cause.** A deletion conflicts with every version after its start. Yet the writer queued it behind the commit in progress, and a stream always has one.

**Fix.** A deletion takes no ticket and joins no queue. While it runs, its process's updates wait before their [first swaps](refused-deletions-starve-additions.md), and afterwards get `segment_not_found`. None of them had been acknowledged.
In the same set-up, each of 8 segments was deleted at the first or second try, and no addition after the start version was acknowledged.

**Why the other conflicts are right.** Suppose that an addition commits after the deletion's start version, and is acknowledged.

- A tombstone after it takes the id out through a load that started earlier, which P11 forbids. The writer cannot tell this deletion from one that a proxy has held for a day.
- A tombstone before it would have made it fail, but its caller has been told otherwise.
- Applying it again after the tombstone, as a rollback does, leaves an opt-out list that exists and has lost nearly all of its ids.

So a deletion can only win the race with the next commit. The former expected-failure test commits an addition inside every attempt, so its expectation contradicted P11. It now asserts that all of those ids are kept.

**Remainder.** Only the process that commits the updates can hold them back. A deletion from the command line, or at a writer that forwards them, still loses to a steady stream.
Holding the ticket from the read of the start version would not help the command, whose start precedes that read, and would let a reader of versions stop a list's unsubscribes.

**Cost.** None measured. Updates waited for a queued deletion before, too.

**Tests.** `UpdateRulesTest.aDeletionPrecedesTheUncommittedAdditionsOfItsProcess` and `aDeletionNeverPassesAnAdditionThatFollowsItsStart`.
