# Recovery at `peak`: a lost zone and a restart of all

[Run 3 on 48 machines](peak-on-48-machines.md#run-3-b40177d3) missed two targets, which issue 52 repeats:

1. A zone is killed and returns: no check fails, and p99 is within 1.5 times the echo's after 30 s.
2. All readers restart: no check fails later than 20 s after the last port has opened.

## Run 4: the questions

One machine runs at most 9 readers with a fifth of the segments, and there a lost zone fails no check. It cannot answer these:

1. What delays a plan among 48 loaded readers: the planner's thread, its budget for messages, the network, or each reader's cache thread?
2. Why do a few survivors take most of a lost zone's misses: their share of the checks, their cache's size or metadata budget, or incomplete standby copies?
3. What does a returned zone lack when it takes its slots: pages, compiled code or cores?
4. After a restart of all, how long do the port, the catalog, the member list and the overload each take?

It repeats run 3's layout and faults, with three writers. Its build has temporary counters for refusals, misses and the control plane's delays, and its readers are profiled.

## Run 5: the questions

In run 4 a lost zone failed no check, but after a restart of all, checks failed for 44 s after the last port. Two causes arise only with a million segments and 48 arrivals:
a pass over the saved rates that takes 25-50 s, and a save of those rates for each arrival. Both are fixed, and so are several costs of a reader's start and of a client's retries.

1. How long do checks fail after a restart of all now?
2. Does a lost zone still fail none on another seed, with fewer hedges, and is p99 within 1.5 times the echo's after 30 s?

It has an unchanged build, no profiler and six writers, because three refused some of the publish peak.
