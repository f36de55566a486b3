# One parent for a reader's heap

**Problem.** [The budgets exceeded the heap.](../bugs/heap-budgets-exceed-heap.md) The documented limits must stay, and the peak workload must keep its cache index and its waiting checks.

**First decision.** Live objects may take 85% of the heap, of which an idle reader has 11 MiB. That leaves 84 of 112 MiB. The share comes from the tester's runs, in which about 97 MiB survived and 102 did not.

| Holder at 512 MiB | Most, MiB | Charged | Least, MiB |
| --- | ---: | --- | ---: |
| Catalog and ancestors | 41 | Its size | |
| Connections | 18.7 | Their number | |
| Partial requests and unsent replies | 6 | Their size | |
| The planner's rates | 11 | Their limit, on the planner only | |
| Derivations | 14 | Their reservations | |
| Scans, which shrink first | 27 | Their limits | 9 |
| Cache index and expressions | 33 | Their limits | 4 |
| Waiting checks, which shrink last | 9.3 | Their limit | 3 |

The maintenance thread recomputes the limits every 100 ms, so no request pays for it. The index evicts its excess in the same tick. Admitted requests keep their reservations.

| Option | Why not |
| --- | --- |
| Smaller fixed budgets | Lowers documented limits, and slows the usual reader for a case that it never meets |
| A larger heap | Takes at least 50 MiB from a cache of 208 |
| One `Budget` that every reservation charges | A scan takes budgets in a fixed order, and some waits have no limit. Requests that filled the parent would wait for their own scans. Idle connections and the catalog cannot be refused either. |
| The catalog off the heap | The rest still adds up to the whole heap, and every catalog would cost cached pages |

None of these was built.

**Cost, by this arithmetic.** With a catalog of 9 MiB nothing shrinks, except that the planner's scans get about 21 MiB. With a million segments, scans get a third, and the index 80%, or 45% on the planner.
With 12,000 connections as well, the planner's index has its minimum, about 5,000 small segments.

**What remained.** The fixed holders' own limits and the three minimums still add up to more than 84 MiB. A planner with a full catalog and every connection is at 87, which the collector's 17 MiB must absorb, and full buffers and derivations add to that.
The smallest limits admit a scan that is larger than they are, if it runs alone.

## A full catalog

That remainder [made a planner exit](../bugs/planner-full-catalog-mixed-load-exhausts-heap.md). Shenandoah keeps 8% of the heap, and runs without a break below 20% free, so 85% live was never workable.

**Decision.** Live objects get 75%, or 84 of 112 MiB. The catalog's first quarter, 10 MiB at a limit of 512, stays on the heap, and further blocks are direct buffers. The memory monitor takes their space from the cache.
A full catalog then has 16 MiB on the heap instead of 41, and a planner with every connection and all minimums has 73.

| Option | Why not |
| --- | --- |
| Only the lower share | The budgets were at their minimums already |
| A larger heap | Every reader would lose cache, whatever its catalog |
| A larger heap with a soft limit | The resident size would depend on which regions the collector touches. Not tested. |
| The whole catalog off the heap | The peak workload's 9 MiB would cost cache too |
| Slabs with fixed slots | Blocks are half full after a load in name order |

**Cost.** A full catalog takes 25 MiB from the cache. At 512 MiB, scans have 11 MiB less once the catalog, the connections and the rates take 15, and some less from 4. The index shrinks from 22 instead of 33.
A lookup reads a `ByteBuffer` instead of an array, but a cached check makes none. Nothing was timed.

**What remains.** At most a third of the memory that the plan leaves for the cache may go to the catalog, so below a limit of about 420 MiB more of it stays on the heap, and at 336 nearly all.
The copy of the planner's rates during a save, up to 11 MiB, is not charged, and [probably still causes exits](../bugs/planner-large-array-fails-in-a-full-heap.md).
