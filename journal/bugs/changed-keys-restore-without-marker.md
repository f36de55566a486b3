# A restore of changed keys from before 0.7.0 is not detected (open)

An independent model tester found it on MinIO, while testing [the renewed marker](incremental-restore-undetected.md). A copy that 0.6.0 wrote has no marker for the restore to put back, and a marker belongs to one endpoint name.
So such a restore, or one after loads under another name, still reuses version numbers until it is confirmed.

The manual now says so. No fix was attempted. The expected failures in `tools/known-issues/test_wrong_answers.py` show the effect, but not these two triggers.
