# Downloads had a total timeout

An independent model tester found that `verify` and `rollback` failed for a 140 MB version on a 100 Mbit/s link, and that
`repair --object` failed for an object whose download takes over 5 s.

| Cause | Fix | Test |
| --- | --- | --- |
| 32 ranges shared the link, and each had about 9 s in total, so all timed out together | A range's body times out only without progress, in the range client and through the SDK | `StalledTransferTest.rangeThatProgressesOutlastsTheTimeout` |
| `describeObject` read the whole object with one metadata GET | It lists the length and reads the last 1 MiB, which holds any directory | `ObjectLoaderTest` |

Metadata reads keep their total timeout, because a late poll is useless. A reader's data reads keep that of its fetch scheduler.
A slow response is [continued on another connection](slow-response-blocks-additions.md).
