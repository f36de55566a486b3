# Replacing a hot segment

## Problem

A hot segment of 256 MiB was replaced in caches that were 91% full, with 0.2% of its chunks changed. In release 0cd6bf2, p99 rose to
2.5-4.7 s for 6-8 s. Only updates had [change sets](change-sets.md), so readers loaded the whole new version, and it displaced the cache's tail until the old one was freed.

The targets: every second's p99 under 10 ms and under 5% of the object fetched if 0.2% changed, and under 100 ms with no failure if everything did.

## Finding the change

| Option | Outcome |
| --- | --- |
| Readers keep the pages whose directory entries are equal | Rejected. Two different pages with one CRC32C would give wrong answers with no fault at all, while a page from the store needs damage too. Scattered changes also touch every page. |
| The publisher compares while it encodes (f444ed1b) | Kept. It reads the base six ranges ahead, and stops after one changed id for each 32 bytes. That is under 1% of an unrelated dense base. |
| A second pass over the input, on another thread | Rejected. It ends no sooner, and reads a streamed input twice. |

Replacing 128 MiB took 2.8-4.4 s in six runs, and the first versions of those segments 4.1-8.9 s, on a machine too busy to show the comparison's cost.

Changing 0.2% of a billion ids inverts 4 million, far above a change set's 65,536. Such a change is cut into blocks, and a reader fetches those that
cover its pages, bridging gaps of 64 KiB.

## Room for a version that changed entirely

The plan was to reserve space. But the segment took 19% of each cache and 9% was free, so a sufficient reserve would cost about 530 misses a second
for ever, against a store that allowed 300 reads. A page that is displaced before the switch misses for over a second, and one that is loaded at the switch for about 0.15 s.
So a new version ranks at an eighth of its hits until its first probe, and the old one from then on (c64c2d69). Where the tail is cold, the whole version still loads in advance.

## Runs

Three readers with 450 MiB on three cores, the store and the publisher on a fourth, and the client on a fifth. 13,500 verified checks/s, of which 30% or 60%
touched the segment, and 300 GET/s. Other jobs shared the machine. Runs in which they starved the readers before the publish are left out.

| Change | Build | Worst second's p99, ms | Misses | Read by all three |
| --- | --- | --- | --- | --- |
| 0.2% of the chunks | f444ed1b | 7.6 | 0 | 2 MiB |
| | df4152ae | 7.6 in the first 10 s; 10-131 later, with no read or miss | 0 | 2 MiB |
| 0.2% of the ids | f444ed1b | 25 | 126 | 25 MiB |
| | With misses derived at once (6602dc79): the first in a process, and the second | 179, 6.4 | 1,081, 0 | 21 MiB |
| | With bits inverted in place (f728653c), each the first | 9.1, 83, 10.5 | 71, 100, 1 | 21 MiB |
| Everything | f444ed1b | 2,228, and 2 checks failed | 4,268 | 631 MiB |
| | From c64c2d69 on | 142, 199, 162, 185 | 284-405 | 257-260 MiB |

- The first derivation in a process runs before the compiler has reached it. Deriving 90 MB of dense pages took 469 ms under `-XX:TieredStopAtLevel=3`, and 177 ms
  in place. Fully compiled, it fell from 135 to 80 ms. Sparse pages are still encoded again: 16 million ids took 0.35-0.6 s.
- For scattered ids each reader fetched 2.8% of the object, so the three together miss the 5%. Their partitions alternate every 15 KB of the change, and reading
  only their own would take 170 requests each. A Rice code would give 6%, by calculation.
- If everything changes, one second misses the 100 ms. 140 MiB then arrive in 512 KiB reads, 16 MiB at a time for each reader, from a store on one core.

## When to switch

Clients pass their last-seen versions, so the first reader to switch forces all others, which poll up to 400 ms later. Sixteen additions of 100 ids, 1.6 s apart,
to a list that 60% of the checks use; each figure covers 20 s:

| A reader switches | Misses | Worst second's p99, ms |
| --- | --- | --- |
| 1.7 s after the last poll that lacked the version, as before | 0, 0, 23, 0 | 31, 3.7, 47, 27 |
| As soon as it has applied the change set (4e4778ea) | 1,640, 655, 389, 1,178 | 281, 118, 255, 348 |
| 500 ms after that (ec617806) | 1, 0 | 52, 2.8 |

The last is kept, for small change sets. By calculation it shows a version about 0.6 s sooner than the first. The seconds of 27-52 ms had almost no misses, and the machine was shared.
Switching at once would need readers to tell each other of a version, which was not built.
