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

## Slots go to their standbys, and return with their reader

A slot holds tens of thousands of a tenant's objects, on disk too. The roofline of a restart is therefore no movement: a leaver's slots go to readers that have copies, and nothing else changes.
At first a rolling restart of nine readers left 84% of the slots on another reader. Remembering the table from before the departures cut that to 1%, and I took the problem for solved.
But the table *during* the absence was still balanced afresh, so 91% of a leaver's share went to readers that were neither replica nor standby (15% of all ids for a zone). At `peak-local`
two restarts then took 112 s and failed 1.2 million checks, beside faults of the heap and the disk.

Now the remaining table is a function of the full one: each row drops the absent members (f0de4f03). Both figures are 0, and a return restores the exact table. The price is balance during the absence:
the busiest reader has 1.12 times the mean ids instead of 1.02, and 1.29 instead of 1.19 among 48. Standbys are chosen so that a reader's and a zone's slots have several successors.
Keeping absent members in the topology would also fix partitions by name, of which a quarter go to a reader other than the standby when one of nine leaves. It was not built, because every member list would show them.

A review found that a new planner forgot both the departure and what the slots had been balanced by, and that one permanent departure kept an obsolete table in memory for ever. It now reads the load from the saved assignment.

Three readers with 8,000 segments and 1,200 checks/s on three busy cores, one run: a drain took 3-4 s, the JVM's start 8-11 s and the join 2-5 s, and no check failed.

## Steps

With that, a rolling restart of three readers at the full rate failed nothing, but each switch gave 2-3 s with a p99 of 200-600 ms. A reader with uncompiled code and no parsed expression got 10,000 calls/s at once.
So each reader now takes a sixteenth, an eighth, a quarter, half, three quarters and all of its new slots, 1.2 s apart (05b73640). The target does not change meanwhile, so the disks do nothing.
The least step is one slot, about a tenth of a reader's. Splitting slots for the steps would multiply every look-up of a role, and was not built.

## Runs of adjacent slots

The first table scattered the slots, as suits global segments. So the largest tenant, with 15% of the segments, lay on every reader. The figures are calculated from the generated data, with objects of up to 256 KiB kept whole.

| Table | `peak-local`: objects a reader, mean and most | Bytes over an even share, mean and most | `peak`: objects | Bytes, most |
| --- | --- | --- | --- | ---: |
| Scattered | 67,000; 82,000 | 1.76; 2.17 | 160,000; 249,000 | 1.53 |
| One run a reader, equal ids | 27,000; 43,000 | 1.09; **4.01** | 48,000; 121,000 | **4.02** |
| Runs with equal load and bytes (kept) | 48,000; 59,000 | 1.48; 1.64 | 123,000; 194,000 | 1.23 |

I had assumed that bytes follow ids. The largest tenant has 60% of them, because it has more segments and larger ones, so it needs six of nine readers anyway. Scattering had hidden that.
The planner now scans the catalog for where the bytes lie. The same scan recognizes a catalog of tenants before the first check, so a new fleet no longer fills its disks by name and discards that.

The balancer lowers a sum of squares by moving the ends of runs. Its first version took 14 s for 1,000 members, and with sampled candidates and bounded passes takes 2.5 s on a busy core, which still exceeds a report's timeout.
Without a term for zones, the loss of one left a reader with 1.47 times the mean. A second cause of that figure was an unknown load, which counted the ranges that repeat once more than the others twice.

A simulated `tenants` run moved slots three times in 240 s: once on a single period's sample, and twice for campaigns. Local slots now need two periods, and 1.5 times the mean load.

## A client's first check

A client learns a layout from a reply, and assumed a segment to be placed by name until then. With 50,000 standing expressions, 37% of the calls of 48 readers were forwarded after a start, and 3% two minutes later.
It now assumes the layout of a small local segment, which means the same as before in a fleet without local segments.

## Not solved

Tenants whose ids all start at 0 have no local segments. A name prefix could group them, but nothing tells Roost that a prefix means a tenant.
