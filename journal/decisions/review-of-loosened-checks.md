# Review of the checks that were loosened before 0.6.0

**Problem.** Several checks were relaxed just after they had failed, by the model that wrote them. An independent model, which wrote none of the tests, compared each change with the code of 0.7.0.

**Rule.** A check is restored if it still holds. Otherwise the table says why the old one was wrong, or that today's is weaker. No restored check found a new bug of the product.

| Check | Commit | Verdict |
| --- | --- | --- |
| `TIGHT_CACHE_MISSES` from a miss ratio of 0.2% | 854a9013 | **Restored** to 0.05%. All 277 such seeds of 500 pass; the worst has 1.28 of 1.5. |
| `LOAD_BALANCE` as an expected failure | 854a9013 | **Bounded.** Seed 446 has 1.52, so it cannot be required, but any imbalance on all seeds passed. CI now allows 5 of 500. |
| `HANDOVER_MISSES`, `HANDOVER_EXCESS`, `STEADY_MISSES` | 38a2d346, 39353fe4 | **Bounded.** 46, 10 and 31 seeds miss them. CI fails above 56, 20 and 50, and at 0. |
| `TIGHT_CACHE_MISSES` of large fleets | 038cac91 | Kept: no cache can hold data before its first check, and the bound is that share. |
| `SHUTDOWN_TIME`, `BOUNDED_MOVEMENT` | 9a90267c, 7dcefda4 | Already restored to 8 s and 3 shares; the worst seeds have 3.2 and 2.0. The target topology is the right baseline, because an earlier handover is no effect of the fault. |
| Drains of one of two readers | 637c1589 | Already required again. Seed 46 is a strict expected failure. |
| `ReleasedBucketTest` ignored every `roost.*` note | 932d20be | **Restored** to a list of three names. d43f563c had missed `roost.sent_store`. |
| Its fixture keeps the time of `guard/origin` | 383aa35c | The old fixture was wrong: an upgrade in place does not rewrite that key. |
| `DiskFillTest` allowed 13 MiB of writes | ba798dd1 | **Restored** to the old ratio: 12 MiB for a segment of twice the size. |
| Its paced fill may end two copies earlier | afd8d776 | The old bound was wrong: a copy is charged after it starts, so the last one adds no wait. The test fails without the halved rate. |
| `HedgedCallTest` allows 1,250 ms | 9ea795ac | The old bound was wrong: `Backoff` waits up to 100 ms × 8 × 1.5. The clock is manual. |
| `AssignmentPlannerTest`: a standby share under 0.001, and full caches for the surge | c5e3b266, dfbed147 | Follows the design: the copy budget now depends on the hits that a copy displaces. The limit is a hundredth of the share with free memory, and the rules are still compared exactly. |
| `ReaderMemoryProcessTest` waits for a refusal | 3f4f560e | Stricter: the batches now overlap in every run, and the assertions are unchanged. |
| A rollback keeps later updates in the storage model | f768d307 | Follows P11. The model derives the ids from its own record, and fails if the rollback passed anything but updates. |
| node-redis 5 left `aPartialReplyChangesNoAnswer` | 7e70a094 | The old test was wrong: the library is unsafe in 24 of 5,519 trials, and the manual says so. **No test** shows that race. |
| A 502 for a start version counts as `unreachable` | 440b5ba6 | The old rule was wrong. Only the harness's balancer sends 502, and the rule applies only if no load was sent. |
| Direct event-time calls wait 30 s | 812b48d8 | Kept. No rule changed, and only an acknowledged load binds later checks. A quarter still wait 4 s, and half of all loads use the faulty balancer. |
| Directed sequences for missed cases | e285bc5a, d54152f3 | They only add requests, which the same rules judge. |
| The rules on arrival order, and on an addition that passes a deletion | 3bacd583, 2b6f5856 | **Weaker**, with [the protocol](write-preconditions.md): no writer knows when a proxied request was sent. Start versions replace the order. |
| The excuse of a Python addition; `disk-hangs`, `disk-io-errors` | 3bacd583, ba798dd1 | Already restored: f943b307, 4dd3839a and 83431a6e. |
| The recorder's checker | | Not reviewed: it is not in the repository. |
| `check-store-server` sleeps 15 s | f03ccf53 | It waits for SeaweedFS's own start, before Roost's first request. |
| Four deleted regression tests | 2a11dcff, ba798dd1, b56caad4 | Each has a successor, two from 398ab1fb. One [found a bug](../bugs/drained-planner-registers-again.md). |
| Deleted expected failure: `verify` without checksums | 8807a26b | **Restored** in `TransitDamageTest`. The bug remains. |
| Deleted expected failure: a copy that outlasts the retention | 8807a26b | It tested another tool's copy. `roost backup` has `BackupTest.repeatsASegmentWhoseObjectIsCollected`. |
| Deleted expected failure: a small batch's timeout | e349b714 | **No test.** It drove queues that are gone, and the overload was not repeated. |
| "No known issue loses data", and rows that became assumptions or limits | 6d15ed89, 3bacd583, bdafef70 | The known issues list lost data and wrong answers again, also those that are assumptions. The added limits were not reviewed one by one. |
| The benchmark's schedule | 0a79006c, 190946c5 | **Easier:** one reader restarts instead of two, and the zone dies in second 278 instead of 60. The manual gives the schedule, and an earlier loss is a known issue. |

## Expected failures

The Java ones were already strict. `known_issue` in `tools/known-issues` now is too. Three of its tests needed more:

| Test | Finding | Now |
| --- | --- | --- |
| A publisher of b4ced8b keeps additions | Fixed since format 3. It was skipped without the old commit, and passed if the old command failed for any reason. | An ordinary test that requires the refusal of the format |
| A reader without a head serves all segments | It **passed** on four busy cores, although the limit of 200 pointer reads a second remains | A unit test on a manual clock in `CatalogDamageTest` |
| A segment that becomes hot is read once | It read the segment 2.07 times, but whether fills time out depends on the machine | **Not strict**, the only one |

## Checks that passed without running

| Check | Passed if | Now |
| --- | --- | --- |
| Seven checks that run Java classes | The class was renamed, or its enabling variable was | `.ci/run-tests` fails on a class that ran no test or skipped one |
| `.ci/run-checks` | A check was missing or not executable | It fails |
| `known-issues`, `upgrade` | Git lacked the old commit | They fail |
| `VerifyLoad.java` | It sent no query | It fails |

A few unit tests still skip where the machine lacks root, ACLs, epoll, a host name or Linux 6.12, so that the README's test command passes there. CI does not run `tools/pipelines` or `check-store-server`.
