# One wrong store time expired an old segment

An independent model tester set the store's clock back for the single write of the collector's marker, and a segment with 40 s to live was deleted after 6-7 s.
Of the three clocks that an expiry needs, two started at the marker's modification time, and the third at the version's publication, which had long passed.

`ExpiryMark` replaces the marker. Like a retention mark, it holds the collector's wall and monotonic times, and the period must pass on these too; the monotonic one counts on the same machine.
Markers of 0.6.0 are not read, so each running expiry restarts once at the upgrade.

Test: `LifetimeTest.aStoreClockThatIsBehindForTheExpiryMarkShortensNothing`, also with the collector's wall clock behind.
