# A load of over 50 s never won beside a stream

Recorded as a limit of [an earlier fix](old-start-starves-writer.md), and listed by an independent model reader. It was reproduced on a test's clock, not with real processes.

**Symptom.** A rollback, dated replacement or large update whose attempt takes over 50 s lost each time to another process's updates.

**Cause.** A ticket's extension was capped at 50 s, because it is also how long a dead holder stops the stream.

**Fix.** The holder renews the extension every 10 s, up to twice the duration of its lost attempts. A waiter proceeds once the extension has not changed for 50 s.

**Rejected.** Without a cap or renewals, a crash would hold back unsubscribes for twice the length of the load.

**Cost.** Updates wait for the whole third attempt, and get 429 after `--read-timeout`, as they do behind a slow load in their own writer. Writers of 0.6.0 ignore an extension of over 50 s.

**Test.** `UpdateStarvationTest.anAttemptOfMinutesKeepsTheLockOnlyWhileItRenewsItsExtension`.
