# An unreadable clock log ended `verify` before any segment

An independent model tester made only `collectors/clock-log` fail. `verify` exited after 30 s without reporting a corrupt pointer.

[That key's check](both-clocks-jump.md) came first and let its failure escape, as did that of `guard/origin`. Both now follow the segments, share their retry
timeout, and add a failure to the report. `RetryBudgetTest.unreadableKeyOfNoSegmentHidesNoDamage` shows it. There is no cost.
