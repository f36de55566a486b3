# One parent for a reader's heap

**Problem.** [The budgets exceeded the heap.](../bugs/heap-budgets-exceed-heap.md) The documented limits must stay, and the peak workload must keep its cache index and its waiting checks.

**Decision.** Live objects may take 85% of the heap, of which an idle reader has 11 MiB. That leaves 84 of 112 MiB. The share comes from the tester's runs, in which about 97 MiB survived and 102 did not.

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

**What remains.** The fixed holders' own limits and the three minimums still add up to more than 84 MiB. A planner with a full catalog and every connection is at 87, which the collector's 17 MiB must absorb, and full buffers and derivations add to that.
The smallest limits admit a scan that is larger than they are, if it runs alone.
