# A burst of native allocations can exceed the memory limit (open)

The manual recorded it. No overrun has been seen without an injected allocation.

**Cause.** The [monitor](memory-monitor.md) keeps 24 MiB free and reacts after an allocation, and only on Linux. Native code that allocates more before the cache has shrunk passes the limit.

No fix has been attempted. `test_a_reader_keeps_its_limit_through_a_native_allocation` in `tools/known-issues` sends such a burst, but has not shown the bug yet: the limit held for 160 and 200 MiB,
in one run each. It also needs a slow release, whose cause is not traced.
