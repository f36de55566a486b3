# Idle readers read a cached segment again (open)

Found by an independent model tester, on b050df6.

**Symptom.** Seconds after checks had made an 8 MiB segment hot, four idle readers read parts of it from the store again.

**Cause.** Not traced. The suspect is a placement rule that serves before its replicas have loaded.

No fix has been attempted. `test_idle_readers_do_not_read_a_cached_segment_again` in `tools/known-issues` shows it.
