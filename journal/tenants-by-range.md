# One reader for all operands of a tenant's check

**Problem.** A check of the `tenants` workload has 8 operands out of 200,000 segments. Rules colocate only the 160 hottest, so in the simulation 40-49% of the ids needed
another reader, and 0cd6bf2 sent 2.8 requests between readers for a call.

**Design** (c5e3b266). A segment whose ids span a small part of all ids is *local*, and is placed by id range without a rule. A client needs only the id and one table lookup.

| Question | Choice | Rejected |
| --- | --- | --- |
| Which segments? | Those that span at most half of the checked ids, rounded down to a power of two | All: each sparse segment of `send` would be on every reader. Groups learned from traffic: state for each of a million segments, in every client. |
| When? | Once a quarter of the forwarded checks would gain, and then for ever | Always: single-operand traffic would pay for duplicated pages and gain nothing |
| How does a client know? | The layout byte is negative and carries the span. A client of 0cd6bf2 reads that as one partition. | A verdict from the reader, which changes without a new version |
| Hot ranges | Split into equal slots, encoded after all that 0cd6bf2 decodes | Narrower slots everywhere, which that release could decode. They made slots one chunk wide here. |

## The width of a range

A small segment's page spans many chunks, so narrow ranges put it on many readers. Wide ones leave the largest tenant on few.
These are simulated runs of `peak-local` with 200 MiB caches and 8,000 checks/s, at second 60. No id was forwarded in any.

| Ranges for 9 readers | Cache in duplicates | Misses of ideal caches under this placement | Triggered checks that missed |
| ---: | ---: | ---: | ---: |
| 313 | 48% | 0.32% | 1.39% |
| 79 | 18% | 0.015% | 0.59% |
| 20, and splits | 20% | 0.15% | 0.87% |

So there are up to 16 ranges a reader. The price is real: by name, the same working set fits the caches, and under 0.3% missed at 20,000 checks/s. On disk the
data takes 29.5 GiB instead of 20.9 if small objects are kept whole (calculated).

`roost bench --scale peak-local --segments 6000 --tenants 60 --readers 3 --rate 1500 --disk-limit 0`, one run on three busy cores, had 0.002 requests between readers a call,
and its busiest reader 1.12 times the mean. Six readers on the same cores only saturated them.

**A mistake.** A directory used to be read by the replica of the object's first id. For local segments that is one reader for all 28,000 of a tenant, and a cold start failed checks
for a minute. Each reader now reads such a directory itself unless that replica has it.

## Slots return with their reader

A slot holds tens of thousands of a tenant's objects, on disk too. A rolling restart of nine readers left 84% of the slots on another reader, and a zone that returned 52%.
A topology now remembers the one before the departures, and those figures are 1% and 2%. Every reader remembers it, so a new planner does too, unless it has just started.

## Not solved

Tenants whose ids all start at 0 have no local segments. A name prefix could group them, but nothing tells Roost that a prefix means a tenant.
