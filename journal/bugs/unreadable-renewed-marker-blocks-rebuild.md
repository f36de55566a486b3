# An unreadable renewed marker failed `rebuild-catalog`

Found by an independent model tester on MinIO, in [the new marker](incremental-restore-undetected.md), before any release.

**Cause.** The search for corrupt guard keys tolerated only an unreadable origin.

**Fix.** A marker that fails for the retry timeout, while the origin is known, counts as corrupt too. `verify` reports it and `rebuild-catalog` deletes it. Until then a restore of changed keys is not detected.

**Test.** `UnreadableOriginTest.aRebuildDeletesAnUnreadableRenewedMarker`.
