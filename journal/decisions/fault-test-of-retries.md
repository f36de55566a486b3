# Testing resends, cancellations and backups on real processes

## Problem

The fault test passed on 0cd6bf2, whose README listed twelve ways to lose data or answer wrongly. It had no balancer, no policy change,
no cancellation and no backup, and its checker allowed what the writer could not prevent. Requests now state their own preconditions, so the
checker can demand more. The test was written from the rules, apart from their implementation.

## What the checker no longer allows

| It allowed | It now requires |
| --- | --- |
| A commit after `guard_refused` or another definite error, through a different call of the load id | Every definite error holds for every call and copy |
| A `conflict` of a command, followed by a win of its concurrent repeat | The same |
| A rollback or deletion that discards updates after its start | A rollback's ids include them, and a deletion conflicts |
| A plain request that starts up to 30 ms after it was sent, or at the close of an abandoned addition | The start version that it names |
| A repeat with a later start, unless the first call had provably recorded its own | The first call's start for every commit |

Two rules went with the code that inferred them from arrival times.

- **Requests to one writer apply in the order of their arrival.** The order matters only for an addition and a removal of one id, or a rollback. The rule for
  start versions now judges those pairs exactly, also within one version, and the same requests are still sent 30 ms apart.
- **An addition without a start version does not pass a deletion.** Through a balancer no writer knows when it was sent. The rule remains for every addition that names a start, as the Python client's do.

## Decisions

- **The balancer is part of the harness.** nginx retries too, but it cannot hold one copy until a sequence releases it, and would not record each copy's response.
  Random timing alone rarely delivers a copy after a refusal and after the end of its cause, so a short run could not require that case.
- **The balancer's 429 or 503 counts as unknown, and a writer's own does not.** A writer without a store cannot record anything, so it cannot speak for the other writer's copy.
- **A load without an id is identified by elimination.** Computing the writer's digest would copy product code into the checker. Such loads run one at a time on a segment, each from the current version, and are resent until
  they have a result. An unknown id in the history then belongs to the last one that started before it, and a second such id is a second commit.
- **Half of the repeats of an acknowledged load name a later start version**, so that only the load id can stop them.
- **Policies use segments of their own.** A grow-only policy would refuse most loads of the older sequences. Each change has its own `retention_seconds`, which shows who wrote a revision.
- **A restore goes to a second store without faults**, so that every failure of `restore` or `verify` is a violation. All backups share one directory: after a killed one, the restore must still have what preceded the last complete one.
- **`--scenario writes`** leaves out the queries and the faults of readers. On 4 cores the mixed scenario with `--duration 45s` takes 8 minutes, most of it in restarts of readers.

## Runs

Each was made once, on 4 cores of a busy 32-core machine.

| Arguments of `fault-test` | Product | Result |
| --- | --- | --- |
| `--scenario writes --duration 45s` | Backups and policy revisions, but the old rules of loads | **Failed**, as it must: 11 commits without preconditions, 36 loads applied again, 95 versions with other ids. The checker finds the old behaviour. |
| The same | 2b6f5856 | **Failed** once in 631 calls. The repeat of an undone addition on a deleted segment got `conflict` instead of `segment_not_found`, because recording the refusal replaced its error. It was fixed. |
| `--tls --duration 45s --rate 3000 --seed 2` | 3bacd583 | **Failed** in the harness: its own 5 s read of a large object timed out before it could damage that object. Faults now use the retrying client, and a crash no longer skips the histories. Not repeated. |
| `--scenario writes --tls --duration 4m --seed 31` | 6976b20d | Passed: 1,457 calls, 116 cancellations, 109 policy changes, 4 restores |
| `--duration 45s --rate 3000` | 25ead064 | Passed: 1,415,822 answers, 2,334 calls, 203 cancellations, 216 policy changes, 2 restores |
| `--scenario fleet --rate 2000 --seed 11` | ac9333c3 | Passed in 9 minutes |

The mixed run took 12 minutes on those cores, against 8 before: every kind of load now runs its seven sequences after the faults, so that coverage does not depend on chance.
The fleet scenario is too long for a lane of CI, so it runs beside all other checks.

## Why the default start version remains an assumption

A command without `--start-version` must decide whether a version of another machine was sent before the command began. A process that has just started has seen no earlier state, so
its monotonic clock proves nothing. It has two other sources: the publisher's wall clock, and the store's clock at that publish. If the first is 5 s behind and the second jumps 5 s ahead, a version that
was sent 1 s after the command's start has the same recorded times as one that was sent 4 s before it. Counting every such version as later would make each command conflict with the segment's
whole past. So the command requires both clocks to agree, and only a caller's own start version removes the case.
