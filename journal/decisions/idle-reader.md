# An idle reader's CPU time

## Problem

An idle reader of 0cd6bf2 used 3-5% of a core on a quiet machine. The target is 1%.

## Where it goes

A lone reader, so also the planner, with `--memory-limit 1GiB` and no ahead-of-time cache, on a VM with a load average of 15-210. There a wake-up costs about 30 µs even if it
does nothing, and the old code took 6.5-11.3%. Thread figures are from `schedstat`, in percent of a core. They omit the polls' short-lived threads, which `perf` showed.

| Threads | Before | After | Cause |
| --- | ---: | ---: | --- |
| Catalog polls | 2.4 | 0.3 | Five GETs a second, in the AWS SDK's pipeline, which stays interpreted at that rate |
| The fleet's store requests, and the store id | 1.35 | 0.34 | The same, for the lease and others |
| The memory monitor | 1.65 | 0.19 | A sample every 2 ms |
| The JIT | 1.26 | 0.36 | It keeps finding methods of the polls to compile, for many minutes. |
| Shenandoah's control thread, and the JVM's periodic tasks | 0.49 | 0.63 | 210 wake-ups a second |
| The fleet's state machines and the planner | 0.43 | 0.45 | |
| The cache's maintenance, and the rest | 0.4 | 0.45 | |

Side by side, the whole process took 5.2, 4.7 and 3.0% against 11.3, 10.7 and 6.5%, over its first six minutes. The other figures after the change are from the eighth minute of another process, with 2.8% in all.
**So the cost has halved, and the target is missed on this machine.** It was not measured on a quiet one.

## Changes

- **A reader's GETs bypass the SDK** (3766c6d0), through the client of [ranged reads](ranged-reads.md). Writers and commands keep the SDK for them: there a GET opens the
  connection that the next PUT uses, and tells that client whether the server is MinIO.
- **The monitor sleeps while the limit is far** (2aea4860). It assumes, as before, that the process grows by less than the 24 MiB margin in 2 ms, and wakes while one margin is still free.
  A reader whose cache has grown up to the margin still samples every 2 ms, and so pays about 1.5 points more.

## Not done

| Option | Why not |
| --- | --- |
| Sample slowly whenever no request has arrived | A compilation or a catalog snapshot allocates without one, and the limit is a promise. |
| A longer interval for Shenandoah, and no pacer | At most 0.6 points. A burst after idleness would start its collection late, which needs a latency measurement on idle cores. |
| Fewer polls | They are the 2 s freshness bound. |

## On idle cores

A lone reader with its ahead-of-time cache, 40-65 s after it was ready, took 8.1-9.4% of a core in six runs on an idle VM. In percent of a core: the compilers 2.7-3.4, the fleet's
state machines and their store requests 0.7-0.9, Shenandoah's control thread and the JVM's periodic task 0.7-0.8, and the memory monitor and the cache's maintenance 0.2-0.3. About 3.5 were
in short-lived or smaller threads, which I did not attribute. The JVM's two timers alone nearly use the target, so it cannot be met without other collector options. Nothing was changed.
