# `@latest` omitted an acknowledged version whose pointer was put back

An independent model tester's checker found it in a random run, in 0.6.0 too. A reader trusted a pointer at the version that it already knew. If the pointer was put back before the next poll, `@latest` was stale for up to 0.4 s.

While an `@latest` request waits, each pointer read now fetches the record of the known version's successor beside it, and verifies the pointer if that exists.
My first version did so for every read, which failed the bound on history reads of a restarted reader.

**Cost.** One more GET for each shared read, so the wait is the longer of two. Not timed.

**Test.** `VersionTagTest.latestRefusesAPointerThatWasPutBackSinceTheLastPoll`.
