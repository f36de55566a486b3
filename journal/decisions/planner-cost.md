# What reports and rates cost the planner

**Problem.** The planner is one of the readers, so its garbage is in a ninth of the checks at `peak-local`. Under `tenants` each report names about 3,000 segments.

**Roofline.** A reported segment needs one hash and two cache misses, about 150 ns, and no allocation.

**Method.** One thread encoded the reports of the generated traffic, and ran the real decoder and planner. These are its CPU time and allocation, from one run each on a busy machine.

| Per second | `peak-local`, before | After (9181f50b) | `peak`, before | After |
| --- | --- | --- | --- | --- |
| Decoding | 5.6 ms, 6.0 MB | 0.8 ms, 0.03 MB | 34 ms, 28 MB | 4.4 ms, 0.15 MB |
| Adding the counts | 29 ms, 1.0 MB | 11 ms, 0 | 177 ms, 5.3 MB | 66 ms, 0.02 MB |
| Updating rates and rules | 7.5 ms, 0.06 MB | 2.7 ms, 0.07 MB | 58 ms, 5.8 MB | 17 ms, 4.9 MB |
| Saving | 3.9 ms, 0.5 MB | 3.8 ms, 0.7 MB | 14 ms, 1.5 MB | 19 ms, 3.1 MB |
| Rated segments | 34,000 | 34,000 | 104,000, the limit | 165,000 |

A report now stays in its wire format, and names and histories are flat arrays: at most 136 bytes and no object for a segment, instead of 236 and four. Adding a count takes 180 ns.

Each reader spends 1-2 ms and 0.7 MB a second on encoding its reports, and 0.4-1.8 MB on decoding the saved rates, which have 0.3 and 1.4 MB. The cache's own work on both is not included.
An assignment has 0.9 and 2.4 kB without rules, and a reply omits its tables unless they have changed.

A new planner saved every 2 s at first, and every reader applied all rates each time. The interval now follows the age of the rates, which a restore keeps.

**Not built.** Holding small counts back, or sampling them, would shorten the reports several times. But counts would then arrive in bursts, which the estimator takes for the start of a campaign.
