# `replay_from` followed the store's clock alone

Found by an independent model tester.

**Symptom.** With the store's clock 10 minutes ahead, `replay_from` was later than an unsubscribe that the backup lacked. A replay by time omitted it.

**Cause.** The backup dated itself with one clock, although any clock may jump.

**Fix.** The time is the earlier of the store's and the backup's clocks. A replay by time may start early, so a clock that is behind only lengthens it.
Refusing a backup when the clocks disagree was rejected: it would stop backups for a fault that does not affect their content.

**What remains.** A time cannot be compared with the log of a machine whose clock is behind both. A replay by version needs no clock.

**Test.** `ReplayTest.oneClockThatIsAheadOmitsNoLoad`. It costs no request. Backups of 0.6.0 keep their recorded time.
