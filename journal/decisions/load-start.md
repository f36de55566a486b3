# The start of a load, and of its repeats

## Problem

On b050df6 a load's start version was the result of a pointer read. A pause, a lost response or a slow link made that read late, and
each repeat made a new one. Eleven bugs lost acknowledged data in this way, such as [delayed-removal.md](../bugs/delayed-removal.md) and
[repeat-on-another-client.md](../bugs/repeat-on-another-client.md).

A load arrives at time T, and its read ends later. Of the versions that the read shows, those that were acknowledged before T must count
as earlier, or ordinary use conflicts. Those that were sent after T must not. Versions in between may go either way.

## Proving the order

| Option | Why not, or why |
| --- | --- |
| Compare `published_at` with the arrival | Clock skew loses data |
| Conflict after every slow read | No threshold is shorter than every load, and a cold process is always slow |
| Require `start_version` | It breaks every `curl -T`, and the client's read of it is just as late |
| Delay each commit, as Spanner does | It slows every load, and still fails in a longer pause |
| Record how long before its commit a version was sent | Chosen. A load takes several round trips and a read one, so a version that was acknowledged before T is usually provable. |
| Let writers poll the catalog | Chosen. It proves every version that is over a second old, however long the read stalls. |
| Compare monotonic times within one kernel | Chosen. It is exact, also for a command. The clock's id includes the boot time, because clones of a VM share a boot id. |

A send time covers all earlier versions too. Otherwise a slow addition that arrived first would vouch for a later one below it.

**Wrong guess: a command can use the same proof as a writer.** Its JVM and S3 client start more slowly than a load commits, so a version
of last year would be unprovable. For a process without earlier observations, that version and one that was sent during its start-up
look alike, except by another machine's clock. So if its first read succeeds, wall clocks decide, and can only make the start earlier than
it was before.

**Wrong guess: such conflicts are rare.** The storage simulation had one in its first seed. The first read is now repeated after 1.5 s and
3 s without a response. Each seed now runs with one clock id, where a conflict still needs a competing load, and with
separate ones, where such conflicts are only counted. They remain a known issue, with an expected failure in `LoadStartTest`.

That was not enough. A model tester's review showed that after a 5 s outage or a writer's restart, such a process started at version 0, and its
load id conflicted for ever. It now accepts a version if the wall clocks and the store's own clock both call it older than the load. A loss
then needs skewed clocks and a jump of the store's. A writer that had observed the segment still requires a proof.

The review found two more faults. A `published_at` in the future counted as old, and a hedged read as prompt, so a clock that was 2 s ahead lost an
addition. Both now need the store's confirmation. And on a store without latency, 12 of 12 first requests of a new writer conflicted with another
machine's previous load, which had taken a few milliseconds. Wall clocks now order a load of under 100 ms if the writer reads it within 1.5 s.

That left a loss for any clock that is behind. Two rules narrow it. A command compares the version's commit time, not its send time, so a skew below
the duration of that version's load is harmless. And the store's clock must agree with the wall clocks to within 2 s, which detects every skew of over 3 s.
That costs a GET and a LIST when a command replaces another machine's version. The rule first made a load conflict for 3 s after a bucket was copied,
because a copy's keys are younger than its versions. So it does not apply in a store that is under 30 s old and younger than the version.
A review confirmed that any skew can still lose an addition there.
[clock-skew-misorders-command.md](../bugs/clock-skew-misorders-command.md) closes both gaps. These two rules remain the only ones for versions of earlier releases.

An addition falls back on wall clocks too. Its start only decides whether a deletion refuses it, and without a proof an old deletion would refuse unsubscribes.

## Repeats

A load id that the caller chose gets a start record, and a generated one ends in its start version. A request without a load id has neither.

**Wrong guess: the lowest start of all attempts is the safest.** In the same review, a repeat without a proof lowered the start and reported a
conflict, and the first attempt then committed. The first record now holds for all, so the Python client records only a start that it has verified.

| Option | Why not, or why |
| --- | --- |
| Require `load_id` | It is complete, but breaks every plain request |
| Derive the id from the request | Removing an id, adding it and removing it again would fail or do nothing |
| A marker until the response has been received | Chosen. Identical requests are ambiguous only after a lost response. |

The sender shows that it has the response by closing the connection after it. **Wrong guess: without that, the marker can stay.** A caller that
half-closes would then keep its first start version for ever. Such a marker now goes after a minute.

The review found two faults here too. A freeze got the result of a slow identical one, which had read older operands. An adopted result now needs the same
operand versions, and must be current unless this request attempted it. And a marker outlived a graceful restart, so a drain now waits for deletions,
and markers expire.

Additions first had no marker, so a copy could add a removed id back. They now have one, at the cost of a PUT before each addition without a load id,
and a GET and a DELETE after it. A copy is published again unless the history shows a removal of its ids, so the retries after a writer's crash succeed.

A review showed that one check at the copy's arrival missed a removal that was queued before it, so each attempt checks again.
Markers also [delay the queue](../bugs/addition-markers-block-queue.md) when responses are lost.

**Wrong guess: a copy of an addition can share the original's load id,** as other copies do. That was built first. But the copy may be a new
request. It then got the original's version, and a removal that had been sent between the two erased it without a conflict.

## What no design can fix

- The order of a process's first load and another machine's version, if the wall clocks and the store's clock are all wrong.
- The time that a plain request spends before the writer's machine, and a first attempt that dies before it reaches the store. Nothing records either.
- A resend without a load id after a proxy has received the response. It equals a new request in every byte and in its timing.

A caller avoids all three with `start_version` and `load_id`.

A rollback or deletion through a writer still passes the additions that commit while its caller waits. A conflict would starve it beside a
stream. It discards the additions since its target anyway, and their replay covers these too.

## Measurements

Two writers ran on four cores with a store of 20-80 ms. Each caller alternated between them, and sent its next load at once. For separate
clocks, `/proc/uptime` was hidden from the processes, so each had its own clock id. No load failed in one run of each set-up: separate
clocks, separate clocks beside eight busy loops, and one clock beside eight busy loops.

| Loads in each run | Count |
| --- | ---: |
| Additions from 16 producers | 192 |
| Removals directly after their addition | 48 |
| Consecutive replacements over HTTP | 104 |
| The same from two alternating Python clients | 80 |
| A new writer's first request, directly after another writer's load | 5 |
| A command, directly after that | 5 |

## Cost

A replacement, removal, rollback or deletion reads the pointer once more. Each writer sends one conditional GET a second. Each record has a
note of about 50 bytes. load-order.md lists the faults in which a load conflicts without a competitor.

`bin/roost bench-unsubscribe --seed 42` ran alternately on b050df6 and 54a5fae, three times each, on 32 cores. This is the cost of all fixes between them;
it was not divided among them. No run lost an update.

| | b050df6 | 54a5fae |
| --- | --- | --- |
| Addition acknowledged, p50 | 1.45-1.54 s | 1.79-1.87 s |
| Addition acknowledged, p99 | 2.52-3.11 s | 4.74-5.31 s |
| Addition on every reader, p99 | 4.01-4.50 s | 6.21-6.77 s |
| Slowest removal | 1.91-2.68 s | 3.34-3.66 s |
| CPU time of all processes | 371-406 s | 427-476 s |

The same comparison of ca33540 and 8b1d392 showed no difference beyond noise: p99 of 5.0, 5.1 and 9.4 s against 5.1, 5.3 and 8.3 s.
The host was contended in both slow runs.

Between 11b557a and c29f305, p99 went from 4.3, 5.2 and 9.0 s to 2.7, 3.1 and 4.0 s, and the slowest removal from 3.0-6.1 s to 2.4-2.5 s. CPU time stayed within noise.
The gain was not divided among the fixes, which include [combined removals](../bugs/removal-never-combined.md).

## Exact rules in 0.6.0

The details behind docs/loading.md.

The command line, the Python client and `Publisher` select the latest version whose loads were all provably sent before the call.
A proof comes from the client having read or published the version, or from the send time that each version records on monotonic clocks.
A version without one counts as later. So a load whose first read stalls can get `conflict` from another machine's version of the 3 s before it.

No proof exists if the process had not seen another machine's version before the call, as with every command, or if that version's load took under 100 ms.
It then counts as earlier only if both the wall clocks and the store's clock say so, to within 100 ms. That is wrong only if the wall clocks
differ and the store's clock jumps too, during the load or in the minute before it. A version that a repair or a release before 0.5.0 wrote has no time
on the store's clock, and can pass for earlier if its publisher's clock was up to 3 s behind, or by any amount while `guard/conditions` is missing or under 30 s old.
`--start-version` needs no clock.
