# The clock log counted across a corrected jump

An independent model tester let a job write a mark while it and the store were 5 minutes behind. After the correction, a writer on another machine deleted the version
644 s into a retention of 900 s.

The writer had seen no jump, so it extended its interval in [the log](both-clocks-jump.md) over the mark's early timestamp. A reading that its own monotonic clock
does not confirm is now logged as such, and other intervals stop there and start again at their next reading. Ending only the intervals that the reading cut would have missed a clock
that was behind by less than the time since their last reading.

`GarbageCollectorTest.markFromClocksThatWereBrieflyBehindGetsItsWholeRetention` shows both. The cost is that the first collection on a machine delays the marks of others by up to one collection interval.
