# A caller that retried a refused deletion starved the list's additions

An independent model tester found it, in the unreleased fix of [deletion-starves](deletion-starves.md).

**Symptom.** One caller repeated a deletion that the list's policy refused. Four callers got 4 to 20 additions acknowledged in 25 s, and the slowest took 6 to 26 s. Without the deletions they got about 160.

**Cause.** An update waited for its process's deletions before every compare-and-swap. A refusal ends by writing the pointer, so the swap that had waited for it always had a stale ETag. By the retry, the next deletion had begun.

**Fix.** An attempt waits for deletions only before its first swap.
In two runs of the tester's script on busy cores, 55 and 72 additions were then acknowledged, the slowest in 2.9 and 2.1 s. The tester had measured 116 and 1.1 s before a deletion could overtake updates.

**Rejected.** Ending the wait when the deletion fails its guards would leave the number of waits unbounded.

**Cost.** A deletion that arrives while an update repeats its swap races with it, and may get `conflict`. Beside refused deletions, each version still waits for one of them.

**Test.** `UpdateRulesTest.anAdditionWaitsForDeletionsOnlyBeforeItsFirstSwap`.
