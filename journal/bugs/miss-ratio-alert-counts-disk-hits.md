# The miss ratio alert counted disk hits

**Found by** the project's own earlier notes. `RoostMissRatioHigh` would fire although a disk cache served the misses.

**Cause.** `roost_cache_misses_total` counts misses of the memory cache.

**Fix.** The rule multiplies the ratio by the store's share of the reads that checks wait for. No metric has the disk
reads of batches alone, so the result is still too high where a disk serves only some batches.

**Test.** "a disk cache stops serving nine of ten misses" in `deploy/test/alerts.yml`.

**Cost.** None.
