# One queue for store reads, with a rate as its budget

**Problem.** S3 starts a prefix at 28 reads/s for each of 200 readers. With that limit and 100 misses/s, 0cd6bf2 refused 369 of 1,000 cached
checks on one reader, and 1,489 of 3,000 on three. Its [concurrency limit](fetch-scheduling.md) kept at least 8 reads in flight, which is 160 a second, and
a poll needs two GETs in a row.

## The rate

Random throttling of 5% must cost nothing, and looks like a real limit. So a controller that halves on each throttled response is out, and any
controller is steady only above 5% throttled. Polls therefore have to survive a tenth of their requests being throttled.

`ThrottledFleet` simulates readers with real queues on one token bucket. The limit falls from none to 28 reads/s a reader, under 1 to 200 readers, 60 to 5,000 misses/s
each, and one to thousands of prefixes. A poll that is 1,900 ms old refuses cached checks. Each figure is the worst over nine such fleets.

| Controller; polls repeat a throttled GET twice in all rows | Seeds | Oldest poll, ms | Use of the rest of the limit | Slowest reader over the mean |
| --- | ---: | ---: | ---: | ---: |
| An alarm lowers the rate to the accepted rate | 10 | 3,532 | 0.99 | 0.22 |
| It also multiplies it by its sample's success share, and data pauses for 0.1 s after a throttled poll (chosen) | 30 | 1,600 | 0.98 | 0.17 |
| The same, with alarms only above 25% throttled once there is a limit | 30 | 1,725 | 0.99 | 0.15 |

The first failed because an average with a time constant of 0.5 s needs 2.3 s to fall from 3,000 to 28. The second row's changes, and a doubled increase per second, were measured only together.
The third row tested the guess that alarms near the steady share cause the unequal shares. They do not, so it was dropped. Shares stay unequal over 30 s, but no reader starves.
A store that throttles well over a tenth of the requests at any rate drives the limit down to a few reads a second.

## Real readers

One run each unless stated, on six cores of a machine at load average 30-90.

| Load | 0cd6bf2 | The queue |
| --- | --- | --- |
| 28 reads/s and 100 misses/s on one reader: cached checks refused of 1,000 | 369 | 0 |
| The same for each of three readers, of 3,000 | 1,489 | 0; 91 with all processes on three cores (see below) |
| Three readers restart with 2 GiB hot, 4,500 checks/s and 300 GET/s: failed checks | 108,870 | 67,217 |
| There, seconds until under 1% of checks are slow | Over 62 | 46 |
| There, throttled GETs | 15,148 | 789 |

The restart's gain has three causes that were not separated: the rate, the order by expected hits, and aligned reads of up to 2 MiB that bridge cached pages.

**The 91 failures** were probably no refusals. On two and three cores, 3 of 10 further runs had 11 to 51 failures. All were timeouts of the client after 6 s, in the first 5 s, and none was a refusal.
A stalled reader had ten runnable threads and 0.6 cores, of which each event loop got under 0.08: three cold JVMs were compiling. The first run's errors were not recorded.

## The order

af7e2d4c has the rival: misses and prefetches take turns, and the newest miss goes first. Three readers with 2 GiB hot, 4,500 checks/s and 300 GET/s, one run each:

| | By expected hits (kept) | Fixed shares |
| --- | ---: | ---: |
| First start under load: failed checks; seconds until under 1% are slow | 25,387; 21 | 30,466; 24 |
| Restart of all: the same | 68,704; 33 | 59,241; 25 |
| 40 simulated losses of a zone: misses | 58,221 | 58,177 |
| 40 simulated replacements of all readers: misses | 35,949 | 36,114 |

This is a tie within the noise. A restarted reader takes no checks until it is warm, so the orders compete mainly in a first start. The order by hits stays because it won there,
and because it can refuse a read at once, where newest first lets the oldest wait until they expire.

A review found that a miss overload under a limit starved batches, whose reads rank lower. Every kind but prefetch now gets at least about a tenth of the reads.

## Pointer reads

They had a budget of their own, which halved on each throttled response, and none while the catalog was fresh. By reading, 200 reads a second for minimum versions could therefore starve the polls of a store that allows 28.
They now borrow up to a second of the store's tokens, ahead of data reads. With 1 and 24 simulated readers, each wanting 200 a second, no poll gets too old and pointers get over 20 of the 23 reads that polls leave.

## Overload without throttling

Each miss scanned all pending reads of its version, and the timer scanned all queued fetches every 5 ms. Both are now indexed. That alone did not end the collapse:
two one-core readers completed 3,050 GET/s at 4,000 cold checks/s, and 1,750 at 6,000 and 12,000, while the collector's CPU time rose to 0.2-0.3 cores. A queue of one second starts no
more reads than one of 0.1 s, so a backlog that lasts a second is cut to that.

**That guess was wrong, and the collapse remained.** Answers a second on those readers, from single runs that did not alternate:

| Offered cold checks/s | 0cd6bf2, two runs | With the indexes | And the short queue (e54ef6ed) |
| ---: | ---: | ---: | ---: |
| 4,000 | 1,627, 2,611 | 4,035 | 4,001 |
| 6,000 | 2,506, 3,625 | 3,410 | 3,428 |
| 12,000 | 3,597, 3,687 | 4,861 | 4,216 |
| GET/s at 12,000 | 955, 1,061 | 1,732 | 1,242 |

The backlog was before the read queue. [Admission by queue delay](admission-by-queue-delay.md) ended the collapse, and the short queue is deleted.

## Exact rules in 0.6.0

A reader sets no limit on its data reads until the store throttles over a ninth of its requests. It then follows the rate that
the store accepts, down to one read a second, and ends the limit once it has delayed no read for 4 s. The planner evens the readers' limits. A throttled prefix gets a limit of its own.

- Catalog polls and the lease never wait for data reads, which pause when one of them is throttled. Pointer reads go before data reads, and are refused beyond the limit.
- Reads start in the order of their expected hits. Checks, batches and scans each get at least about a tenth.
- A read that cannot start in time is refused at once with `overloaded`: 1 s for a check, 2 s for a batch, 3 s for a prefetch, and 10 s for a scan.
- Waiting batches share their reads. One read of up to 1 MiB covers the nearby pages that any of them needs.
- Under a limit of up to 256 reads/s, a miss reads the pages worth caching in its aligned block of 1 or 2 MiB.
