# A reader with a full catalog ran out of heap

Found by an independent model tester.

**Symptom.** A 512 MiB reader with 990,000 segments exited with `OutOfMemoryError` beside 12,000 idle connections, or beside a few large scans. Each number was within its documented limit.

**Cause.** Seven budgets were sized separately, and added up to 139 of 112 MiB.

**Fix.** `HeapBudget` shrinks the budgets that can yield by what the catalog, the connections and the planner hold. [The decision](../decisions/heap-budget.md) has the options and the cost.

**Tests.** `HeapBudgetTest` and `WaitingRequestTest.openConnectionsShrinkTheBudgetsOfAFullHeap`.
