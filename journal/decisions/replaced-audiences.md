# Campaigns that start in a burst on replaced audiences

## Problem

Without disks, an independent evaluation started shuffled campaigns together, unannounced and in a burst, on audiences that had just been replaced. The worst 10 s had a p99 of
369-596 ms on 0.6.0 (932d20be) and 104 ms on 0.5.0 (0cd6bf2), and misses had doubled. The target: no worse than 0.5.0, and then 30 ms.

That traffic is not available, so `replaced-campaigns` is a guess at it. It shows the same symptoms, but whether it has all of the same causes is unknown.

```sh
roost bench --scale local --disk-limit 0 --drivers 3 --writers 2 --echo-duration 2 --warm-up 30 --duration 50 --publishes-per-hour 0 --min-audience 2000000 \
  --scenario replaced-campaigns@30+10 --scenario replaced-campaigns@46+10 --scenario replaced-campaigns@62+10
```

Each of the three waves replaces twelve audiences of 2-100 million ids, nine of them uncached. Their campaigns add 200,000 checks/s to 100,000 for 10 s.
The replacements are slight, so they have change sets. Audiences that change entirely, and campaigns in batches, were not measured.

## Result

0.6.0 and the fix alternated on a 32-core VM that ran nothing else, each with its own client and servers, on the unused seeds 7741-7743. 0.6.0 had only the scenario and the driver's lock fix added.
The fix is ea995688 but for one rebase, so it includes that day's other work: faster conversion, rarer hedges and C2's lower priority.
No answer of 14 million in a run was wrong or stale.

| | 0.6.0 | ea995688 | 0.5.0's servers |
| --- | --- | --- | --- |
| Worst 10 s: p99, ms | failed, failed, 1,942 | **31.4, 14.8, 27.5** | 160, 25.9, 74.2 |
| The worst wave's 10 s: p99, ms | failed, 4,751, 1,704 | 12.9, 6.0, 12.0 | 110, 12.1, 49.7 |
| The best wave's | 71, 49, 22 | 4.2, 3.9, 3.1 | 8.4, 7.3, 7.6 |
| Failed checks after the warm-up | 99,551, 22,839, 0 | 0, 0, 0 | 0, 0, 0 |
| Misses, % | 1.47, 1.38, 1.15 | 0.65, 0.51, 0.64 | 0.72, 0.48, 0.67 |
| The loaded echo's p99, ms | 13.8, 11.8, 4.6 | 4.5, 3.8, 4.3 | 4.5, 4.1, 3.6 |
| Reader CPU per check, µs | 51, 55, 50 | 42, 46, 44 | 40, 38, 39 |
| Seconds that the VM's cores waited for the host | 676, 485, 5 | 243, 21, 9 | Not known |

- The host was busy in 0.6.0's first two runs, which overstates them. The third pair is the fair one. Peak RSS was 487-493 MiB of 512.
- The last column is from another machine of that kind, beside builds at idle priority, and did not alternate. There ea995688 had 32.5 ms on seed 7743.
  It favours 0.5.0: the driver has the fixed client, and 0.5.0's writers were patched to skip their first collection, which sends 5,000 GET/s for 100 s.
- The readers take about a tenth more CPU time per check than 0.5.0's, and read more from the store during a wave (320-1,530 MB against 260-740). I did not find out why.

## The limit

A typical wave has 150 million ids in 300 MB. That is 150 reads of 2 MiB, which eight readers can send at once: 20-80 ms, plus 23 ms at 90 MB/s, or 73 ms on average.
An uncached directory adds 50 ms. Converting the pages takes 3 ns an id, so 56 ms on each reader if they shared it evenly.

`eu-residents` alone decides 62% of `audience AND eu-residents EXCLUDING opted-out`. So 57,000 checks a second need a cold audience, and **4,200** must wait for the one round of reads.
The other traffic adds 5,000 misses in 10 s. The hardest window ends with the campaigns' first second, and has 1.2 million checks, of which 0.77% then wait.
If every check asks the audience, 11,000 must wait, which is 1.3%: p99 is then the store's latency on any hardware.

## Where the time went

A wave's first second, in the nine waves above:

| | Limit | 0.6.0 | ea995688 |
| --- | --- | --- | --- |
| p99, ms | About 70 | 161 to failed | 36-103 |
| Misses | 4,700 | 15,000-22,000 | 4,800-15,000 |
| Forwarded checks | | 86,000-181,000 | 49,000-67,000 |
| Retries after a refusal, each 100 ms or more | 0 | 4,400-34,000 | 0 |

The phases of one wave, from the readers' counters every 250 ms:

| Seconds | 0.6.0, 209 million ids | ea995688, 127 million ids |
| --- | --- | --- |
| 0-0.25 | 200 MB arrive. 10,000 misses and 8,300 refusals. | 230 MB arrive. 4,800 misses and no refusal. |
| 0.25-0.5 | 80 MB arrive. 4,900 misses and 3,200 refusals. | 50 MB arrive. 1,100 misses. |
| Then | 160,000 checks/s are forwarded until second 1.75, when the planner has placed the audiences by range. | 48,000 are, and from second 0.75 a third of that. |

The store is done after half a second. The rest is CPU time: in the first second the readers take 14-19 cores instead of 9, and with the driver the machine is full, so every thread waits as long as it runs.
With only the first fix below, the event loops took 6.5 cores, C2 1.6-5, the cache threads 2-2.7 and the collector 1-1.3. The cache threads spent 45% in `EliasFano.encodePage`, 12% compacting the arena and 11% on misses.
The last checks were probably those of the readers that own the largest audiences by name: fetch buffers stayed full for about 300 ms after the store had gone quiet.

## Cause 1: the client sent every check to the audience's owner

A client prefers the reader that holds the most operands. 8cd29548 made that cheaper by keeping one of all operands that are placed by range, since those rank the readers alike.
But it also made them count as one. The two global lists then tied with the new audience, which is still placed by name, and the tie went to the operand with fewer replicas.

So all checks of a campaign went to one or a few readers, probed the cold audience, and were forwarded at 66 µs each. In 0.5.0 they spread over all readers, and 38% went on.
That is 2.6 times the misses and forwards. The waiting checks overflowed their heap budget, and the retries kept the owners saturated.

`ReplicaSelector.selectDecidingOperands` now repeats the operand by range until it outnumbers those by name. An expression with all operands by range still has one.
`ReplicaSelectorTest.decidingOperandsSelectTheSameReaderAsAllOperands` compares the two forms. The fleet simulation passes all operands, which is why it never showed this.

**The fix is in the Java client, so upgrading the readers alone does not bring it.**

Its gain, in one run each on seed 102 on a shared machine. The servers differ too, so this is an upper bound:

| | 0.6.0's servers, 0.7.0's client | 0.7.0's servers, the fixed client |
| --- | --- | --- |
| p99 of the three waves, ms | 2,196, 43, 385 | 57, 7.0, 51 |
| Forwarded in their first seconds | 144,000, 151,000, 156,000 | 95,000, 50,000, 61,000 |

## Cause 2: misses waited for conversions

The cache thread converted a whole read before it answered anything, and the reads of a surge arrive together. So a miss waited behind up to 30 MB of conversions although its bytes were in memory.
`PageLoader` now answers a long read's waiters first, offers its pages four at a time, and answers later misses from the read's buffer.

| Offering pages | p99 of each wave's first second, ms | Checks that failed in the cold start |
| --- | --- | --- |
| Seed 102: whole reads, with the older conversion | 272, 85, 253 | 262 |
| One slice a turn (6a081dc7) | 164, 54, 113 | **127,852** |
| Slices for four times as long as the task had waited (9edfc3a0) | 200, 96, 338 | 8 |
| Seed 7743: whole reads | 247, 135, 54 | 1,226 |
| Slices for as long as the task has waited (ea995688, kept) | 89, 59, 63 | 668 |

These are single runs on a shared machine. Only the last two differ in nothing else, and their worst 10 s had 41.5 and 32.5 ms.

One slice a turn was a mistake that only the warm-up showed. Misses that are answered at once are no longer limited by admission, so 60,000 a second starved the conversion that would have ended them, and the fetch buffers stayed full.
`PrefetchTest.missesAreAnsweredBeforeTheArrivedPagesAreConverted` and `slowTasksLeaveHalfOfTheThreadToArrivedPages` cover both sides.

## Wrong guesses

- **That the readers had regressed.** I first compared servers under one client, and at half the rate 0.7.0's beat 0.5.0's: 15, 7 and 7 ms against 140, 34 and 40. The clue was that both forwarded most checks.
- **That the replacement matters.** I suspected derivation, which blocks prefetch, and the lower rank of a version before its switch. Cold segments switch at the next poll, and neither showed in the counters.
- **That the store's request rate limits it.** The fleet peaked at 4,900 GET/s with 245 million ids, and none was throttled.

## What stands in the way of 30 ms in every run

One run of three had 31.4 ms, on a busy host, and one on the shared machine 32.5. The worst window is the one that ends with a wave's first second, where the limit already leaves only 0.23% of slack.
The waits are 1-3 times the limit's, because the machine is full in that second. The first wave is the worst: C2 then takes 5 cores, probably for the paths of forwarded checks and misses.

- An expression in which every check needs the cold audience cannot meet 30 ms in that window unannounced. `roost warm` is for that.
- Placing every large segment by range would end the forwarding, but [costs misses](placement.md) in a large fleet.
- Audiences whose copies the planner cannot afford stay placed by name, so up to 17,000 checks/s are still forwarded during a wave. That costs CPU time, and was not changed.
