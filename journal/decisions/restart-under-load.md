# A restart and a first start at the full rate

**Problem.** When all nine readers of `peak-local` restarted, 1.9 million checks failed, the last 11-17 s after the last port had opened. A first start failed 3% of the checks of its first 30 s.

**Method.** The diagnostic runs had the full `peak-local` with two writers, on 32 cores that also ran builds at idle priority. One run held up to five restarts, 26-32 s apart, and a wrapper gave each its own build or JVM options.
The campaigns' schedule was that of a long run. Every second I sampled each thread's CPU time and run-queue delay, and every 2 s the readers' metrics. Two runs had async-profiler, and one the compilers' log.
**The same build varied by about 150,000 failed checks, and by 500,000 if campaigns started during the restart.** So these runs show only large effects. [The last section](#results) has the alternating runs on an idle machine.

## Where the time goes

Seconds from SIGTERM until half, eight and all of the nine readers had finished a phase, in one restart each. The last two rows have a resolution of 2 s.

| Phase | af2b2c16 | 1c5369e4 | Limit of the phase, and how I counted it | Why it takes longer |
| --- | --- | --- | --- | --- |
| Exit. Checks fail from second 2. | 3.1, 3.5, 3.5 | 2.8, 3.6, 3.7 | 2: the drain's three reports and its notice | The planner saves the rates, and others wait for requests in flight. The benchmark starts no reader before the last has exited. |
| Port open | 10.4, 10.5, 10.8 | 7.1, 7.3, 7.4, with the catalog | 1.3: a JVM from its cache, four round trips and the snapshot's decoding | Two JVMs for the options, picocli and four S3 clients take 2.3 s in turn. Before, also 5 s of warm-up. |
| Member list | 12.6, 13.0, 13.3 | 7.8, 8.2, 8.2 | 0.3: five round trips | Before, the catalog was loaded only now, beside refusals. |
| Memory 90% full | 21.6 for all | 18.0 for all | 3.2: 1.9 GB from one virtual disk, which gave at most 600 MB/s | No tail. Every cache thread is runnable nine tenths of the time, and gets a third of a core. |
| Ready | 25.6 for all | 20.0 for all | | The same |

| Cores running, and waiting for a core, in 8 s of the fill | af2b2c16 | 1c5369e4 |
| --- | --- | --- |
| Event loops | 4.7, 10.1 | 5.2, 9.0 |
| Cache threads | 3.4, 5.2 | 3.1, 4.2 |
| Disk reads, probes and fill | 2.8, 8.8 | 3.5, 9.2 |
| Collector | 2.8, 5.8 | 2.6, 4.8 |
| C1 | 0.8, 1.8 | 2.4, 3.5 |
| C2 | 3.8, 5.1 | 1.7, 7.3 |
| All threads of the readers | 20.3, 44.3 | 20.7, 45.4 |
| The driver, the writers and the store | 6.9, 18.0 | 6.1, 13.0 |

So the machine computes, and nothing waits for the store: checks read it about 50 times a second. A reader needs about 10,000 methods from C1, which take 2.5-3 s of CPU time, and over 30 s from C2.
In the first 4 s of service, a third of the samples of the event loops and of the cache thread were in the interpreter.

## Changes

| Change | Its own gain | Commit |
| --- | --- | --- |
| The warm-up runs beside the join, and the first query ends it | Without any warm-up, and with the next change, 1.1 million checks failed instead of 1.9. Five seconds of sample requests saved at most two of real ones. | c89c2568 |
| C2 runs at a nice value of 10 more | 1.76 million fell to about 1.1, and 1.41 to 1.15, in two pairs. With 5 it was 1.11. | c89c2568 |
| Pages are converted by short loops, after one bulk copy of each array container | 7-8 ns an id in C1 instead of 18-21, and 3 instead of 4-5 in C2. Traps had sent the one large method back to C1 three times in a restart. The fleet's failures did not move beyond the noise. | 841b9f5c |
| The port opens when the catalog is loaded | No refusals beside the load, which took 3.5 cores here and 0.6 a reader at `peak`. No gain in failed checks was visible. **It opens the port 2 s later, and so flatters every figure that counts from the port.** | 1c5369e4 |
| The training run restarts a fleet on disk caches | The 120 classes and lambdas of the disk cache were loaded from the jars. No gain in failed checks was visible. | 2eba86ab |

The new order caused five bugs, since fixed: [in the heap](../bugs/warm-up-exhausts-heap.md), [in resident memory](../bugs/warm-up-passes-memory-limit.md), [with a port in use](../bugs/restart-binds-before-drain-ends.md),
[with a slow catalog](../bugs/slow-catalog-keeps-port-closed.md) and [with a long warm-up](../bugs/long-warm-up-outlasts-warm-timeout.md).

[The fleet's formation](fleet-formation.md), [the planner's saves and hot segments](peak-recovery.md) and [the client's timer](dense-recovery.md) changed at the same time.

A lower priority was [rejected earlier](collapse-after-a-fault.md#cause-1-the-scheduler-is-fair) for Java threads, which delay safepoints. A compiler thread runs in native code. Its weight stays a ninth, because a reader on busy cores needs C2's code to get out of its overload.

## Failed attempts and wrong guesses

| Attempt | Result |
| --- | --- |
| Refuse all queries until the warm-up beside the join has ended (c86d901e) | 1.1 million failed, but until 2 s later. The warm-up got 3-13 of its 48 rounds, beside refusals that took 5 cores. |
| Refuse the misses of single checks while the reader is cold; also those of batches; all queries (7b955426) | 1.13, 1.78 and 1.36 million, against 0.86 and 1.06 in the same run. Without any check the memory was full after 4.3 s, but the code of hits was then still cold. A batch that queues is answered after 10 s, and a refused one fails after 5. |
| Initialize the classes of checks early, so that the JVM compiles their trained methods (2eba86ab, removed in 88338f8b) | I had guessed that JDK 25 does this by default. It needs `-XX:+AOTCompileEagerly`, which tripled C1's work before the port, to 18-20 s in all, and left 20-26 s after it, against 17-27. |
| A retry that took over 150 ms earns no further retries, so that the outage's backlog displaces no new checks (1c5369e4, then removed) | 1.02 and 1.04 million against 1.54 and 1.55 looked like a gain, but campaigns had started during both slower restarts. With the order exchanged it was 1.42 and 1.29 against 1.08 and 0.83: 4% in all. |
| `-XX:-AOTReplayTraining` | 1.64 million |
| Less inlining in C1 or in C2, higher thresholds for C1, no uncommon traps | 0.97-1.22 million: within the noise |
| `TieredStopAtLevel=1`, as a bound | 1.03 million. So the compilers' competition is no longer the largest cost. |
| The reader's cache for the JVM that computes its options | 0.32-0.35 s against 0.29-0.32 |
| 200 or 320 store reads in flight during saturation, instead of 64, for the first start | 158,000-242,000 failed, against 179,000-213,000 and one run of 557,000 |
| Load the saved share before the port opens, without a planner | Not built. By the phases above it would fail as many checks, and only move the port, and with it the target's origin, by 4 s. |

## What stands in the way

**The restart.** After the member list, the readers need about 200 s of CPU time until their memory is full, and get 21 cores. Over half of it is compilation, collection, and running code that is not yet optimized.
JDK 25's cache holds profiles but no machine code. With that, the disk's 3.2 s would be the limit. Otherwise the remedy is more cores for each reader than the 2.3 here.

**The first start.** Nothing tells the readers what will be checked, so about 37,000 store reads of distinct ranges must follow the first checks. At the store's 5,500 a second that takes 6.7 s, and a check waits for at most 5.
The readers reach 2,000-4,000 a second, because their cache threads get a third of a core, while the compilers of the writers and of the driver take 3-6 cores. So 0.1% probably needs a load that rises over about 10 s, which I did not run.

**Tests.** `HandoverTest.restartedFleetLoadsItsSharesDuringTheWarmUpWhichAQueryEnds`, two of `AddressReuseTest` for the port, `ReaderWarmUpTest`, `CompilerPriorityTest`, and [the recovery check](recovery-check.md).
The first, `CompilerPriorityTest` and the log filter's test failed with their change disabled. **`AddressReuseTest` still passed without the wait for the catalog,** probably because the first poll precedes the bind anyway, so nothing guards that wait.
The faster conversion and the training run have no test of their own.

## Results

An idle 32-core VM, alternating, with the [documented command](../../docs/benchmarks.md#peak-target) and the unused seeds 8461-8463. Each side had its own client and driver.
No answer of 438 million was wrong or stale. The VM waited 113, 138 and 22 s for its host in 0.6.0's runs, and 17, 26 and 71 s in the others.

| | 0.6.0 | 9d30b6a5 |
| --- | --- | --- |
| Steady, campaign starts, publish peak and burst: p99 of the worst 10 s, ms (target 10) | 4.9, 4.4, 3.6 | 4.1, 5.2, 4.2 |
| The limit: the loaded echo's p99, ms | 4.0, 4.0, 3.7 | 3.7, 3.9, 3.8 |
| Reader CPU in seconds 90-220, µs a check | 35.9, 36.5, 33.8 | 34.2, 35.6, 35.7 |
| A zone is paused: p99 of the worst 10 s, ms. No check failed. | 13, 8.0, 12 | **102, 11, 21** |
| First start: checks failed in 30 s (target 0.1%) | 2.8%, 2.8%, 3.1% | **2.3%, 3.1%, 2.9%** |
| All restart: failed checks, millions | 1.90, 1.97, 1.80 | 1.09, 1.14, 1.14 |
| Seconds from SIGTERM to the last port | 10, 10, 9 | 7, 6, 7 |
| Seconds of failed checks after that port (target 5) | 11, 13, 12 | **6, 10, 10** |
| Seconds from that port until p99 is under 10 ms, but for single later seconds (target 15) | 17, 18, 17 | 13, **20**, 14 |

**Both targets are missed.** A restart fails 40% fewer checks, and its last failure comes 12-16 s after SIGTERM instead of 20-22.
The first start has not changed.

**[A paused zone is slower](../bugs/paused-zone-is-slower.md) in all three pairs.**

One more pair on the development machine compared af2b2c16 with e8f9df0d (`--seed 9311 --duration 190 --scenario restart@225`). The restart failed 1.99 and 1.08 million checks, until 9 and 7 s after the last port.
