# A restore of the whole bucket reuses version numbers (not fixed)

The project's own earlier notes listed it as a limit. After a restore in place and one publish, `opted-out@>=2` is answered from
another version 2, which lacks an id that the first one had.

## What no design can detect

After a consistent restore, a new process reads exactly the bytes that it would have read at the time of the backup. It cannot
know that a later load was acknowledged, so it serves the old ids. Only a party with state outside the bucket can: a running reader,
which [refuses the segment](restored-stores.md), or a client with a last-seen version.

## Attempts for that client

None was built.

| Option | Why it fails |
| --- | --- |
| Version numbers from a clock, or a random gap at each start | No number is reused, but the new one is higher, so it still satisfies `@>=N` without the id. |
| Compare the pointer's last-modified time with its record's time | A snapshot of the store's disks keeps both. A complete migration or a wrong clock changes one, and every segment would be refused. |
| A last-seen version that names its object, which the reader compares with the history | It would detect the restore. But `@>=N` is a bare number in expressions, the native protocol, RESP and released clients, and must stay valid. The same request on the same bytes is correct for the client that published the second version 2. |

The third is a new interface beside the old one, and would leave `@>=N` as it is.

An inconsistent backup does hold evidence. `verify` now reports any record beyond the pointer, and `repair` [skips those numbers](live-copy-cannot-be-verified-or-repaired.md).
