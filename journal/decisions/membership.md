# Membership and failover

## Problem

The bucket is the only shared state. A new reader must be found in 5 s, a dead one must leave the
placement within seconds, and both must stay cheap at 1,000 readers.

## Options

Only the last was built. The others were rejected on paper.

| Option | Assessment |
| --- | --- |
| Heartbeat PUT and LIST every 2 s | 200 readers send 200 requests/s, about $2,600 a month. A store outage makes everyone look dead. |
| Ring neighbours probe and delete a dead reader's registration | Cheap, but a reader cut off from its peers would evict healthy ones. |
| Register once; every reader probes peers and decides for itself | 0.30 membership requests/s per reader, measured with 8 readers. Costs up to 100 probes/s per reader. |

Writing the test for a reused address showed a flaw in the first version: any process that answered a
ping brought a lost member back. Now only a status reply from the registered incarnation does.

## Runs

Both were `bin/roost bench --scale local` with the `kill`, `pause` and `rolling-restart` scenarios, once
each, on 32 cores shared with other fleets. They show behaviour, not achievable latency.

**100,000 checks/s, load average 64-250.** Readers exited with `OutOfMemoryError` from the 16th second
of the cold start. No heap dump was taken. Reading the code showed memory outside any budget: a check
that a peer's reply decided early released its reservation, but its own unfinished fetch still
retained it. The reservation now lasts until the last request ends (`a8450d3`). Page tables were bounded
separately (`a80567a`). The next run had no exit, but also a fifth of the rate, so it does not prove
either fix sufficient.

**20,000 checks/s at `a8450d3`, load average up to 236.** 5.8 million answers were verified; none was
wrong or stale. The run is invalid as a benchmark, because resident memory reached 629 MiB.

| Window | Failed | Slowest | Within 5 ms | Misses |
| --- | ---: | ---: | ---: | ---: |
| 10 s before the kill | 0 | not reported | 97.9% | 1.8% |
| 15 s after a kill | 0 | 627 ms | 90.9% | 2.3% |
| 15 s after a pause | 0 | 354 ms | 97.8% | 1.5% |
| Rolling restart, 5 of 8 readers in 160 s | 20,477 | failed | 37.1% | 15.0% |

The cause of the last row was not isolated. One hypothesis is that readers starved of CPU look silent,
so that their peers fetch the same data again and add to the load. The gains of standby hints and of
hot copies have not been measured on real processes.

## Address reuse

Membership alone did not stop a reader of another store that took a dead member's address: until the next probe, peers
and clients reconnected and accepted its answers. `AddressReuseTest` got a wrong answer that way.

| Option | Result |
| --- | --- |
| Compare bucket name and endpoint in HELLO | Not built. One store has many endpoint spellings, and a port can be reused too. |
| A random store id in the bucket | Not built. A copied bucket keeps the id and then diverges. |
| HELLO names the expected process incarnation | Chosen. It adds no round trip and no work per request. |

The cost is that a client cannot use a restarted reader until another member or a seed names the new incarnation.
The incarnation is part of the member list hash, so the next reply triggers that refresh. Seed addresses stayed
unprotected, until [store-identity.md](store-identity.md) added the store id after all.

## One member list

Private opinions made clients alternate between placements after a split, and cost 100 probes/s on every reader. The planner now
keeps the only list.

| Choice | Alternative | Reason |
| --- | --- | --- |
| Readers call the planner, whose address comes from the bucket | The planner pushes assignments | A client that holds only the read token could push one that names its own server. |
| A dead reader stays in the serving placement until its successors are warm | Remove it at once | Callers avoid it anyway, and joining, draining and dying then share one path. |
| The planner probes registered readers that do not report | Separate fleets during an upgrade | The last old reader, or the first new one, would attract every client. |
| A restarted planner serves no saved member before it answers | Serve the saved list | In a copied bucket, those members belong to the original. |

The probes of registered readers were deleted with the support for f3adcc0, whose readers never report. The planner still
probes silent members, such as one that has lost the store and cannot find a new planner.

Two first versions were wrong. A lease counted as free once it looked 5 s old, so a clock skew left two planners for good; a reader
now tries the holder first. That was not enough: the fault harness then showed readers with skewed clocks taking the lease from
each other every 2 s, because a new planner's first refusal, or an old failure, counted as unreachable. A refusal now counts only after 10 s. And the planner removed every reader that had lost the store, which took 27 of 200 readers out
while the store was throttling all of them.

## Recent probes were not handed over

The tests of a rolling restart and a crash were deleted with the old cluster code, and came back as `HandoverTest`. They passed at
once, but only because a young planner saves its rates every 2 s. With a planner that was 62 s old, a drain left segments uncached
on their new replicas. Readers load by the saved rates, which are up to 15 s old, and by announcements, which need 10 counted probes.

| Option | Outcome |
| --- | --- |
| Readers are warm only after a save that has the new topology | Not built. It adds up to 2 s and a read of all rates by all readers to each handover. |
| The planner announces the 1,024 hottest unsaved segments with each new topology | Chosen. Both tests then pass with the old planner. |

Two more paths lost rates. A planner that drained did not save, and a save between a report and the end of its interval cleared the
flag that asked for the next one.

## A joining reader that takes the lease

`HandoverTest.rollingRestartCausesNoMiss` failed in 4 of 6 runs on 2 cores. A draining planner releases its lease, and its restarted
process can take it before any running reader does. That planner started with no serving members, as after a restart of the whole fleet, so
it switched to the new topology without waiting for anyone to be warm. Now the saved members that answer with their saved incarnation
serve until the ordinary handover ends.

## Exact rules in 0.6.0

| Event | Behaviour |
| --- | --- |
| Start | The reader registers under `members/v1/`, finds the planner in `members/planner` and reports to it every 400 ms. The planner accepts only readers that are registered in its own bucket. Until the first reply, the reader lists no members and refuses queries with a retry hint. |
| Join | The reader loads its share from the current replicas, and is ready when it serves and is warm. After 25 s it is ready anyway, and serves alone if no planner has answered. |
| Drain | It serves until the next replicas are warm, and for another second while clients move. Then it refuses new native queries, and waits up to 20 s for requests in flight. If all readers drain, none waits for another. |
| Crash or pause | Callers move to other replicas within milliseconds. The planner removes it after 2 s, if two other readers cannot reach it either. It returns with its next report. |
| Many readers silent | The planner waits 5 s if they are over a tenth of the fleet, and 30 s if they are half of it, because an overload or a network split is then likelier. In the last case it also lets its lease expire. |
| A reader alone loses the store | The planner removes it 2 s after it starts to refuse queries. |
| The planner dies | Readers keep their assignment. Another takes the lease within about 6 s, or its successor at the same address at once. Two planners at once only cause misses. |
| The whole fleet restarts | The placement in `members/assignment` serves at once. Each reader takes back the slots of its `--id`, answers at once and refuses the misses that the store cannot take. It loads what was hot, and is ready when it and the other started readers are warm. An absent member counts as unresponsive, until none has returned for 15 s or a new id joins. So keep ids stable. A damaged or missing copy is ignored. |

`MemberStateMachine` and `PlannerStateMachine` decide all this, and the simulation runs them.

Each process draws a random incarnation, which the assignment carries. Peers and Java clients name it when
they connect, and any other process refuses the connection, so a reader of another store that takes a
member's address answers nothing. The store id protects the addresses that a client is configured with.

The planner reads its lease every 400 ms, and has 2 s to renew it when a reader that cannot reach it asks. It lists the registrations every 4 s to delete obsolete ones, and saves the assignment every 15 s while there is
traffic, and within a second of a change of members. The saved target omits drains in progress. Each reader then reads it. A registration is renewed after 5 minutes and deleted after 20.
Without permission to write under `members/`, each reader serves alone.
