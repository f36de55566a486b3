# Bound clients got another store's answers from a running reader (fixed, except for a copy)

An independent model tester found it. RESP checked the store id only in `AUTH`. The other protocols compared it with an id that was read every 5 s, while the catalog was applied at once.

Another store's catalog never continues the reader's position, so it needs a snapshot. The reader now confirms the id before it loads one, and before it applies a pointer whose history lacks the version that it knows.
Every protocol checks the id again when a reply has waited, and RESP for each command.

A confirmation in each poll was rejected: it adds a sequential request to the 2 s of freshness, on every reader. So was one after each pointer read, which would double the wait of checks that name a version ahead of the poll.

**What remains.** A copy of the store continues the original's history. If the original has published nothing since the copy, the reader notices at its next read of the id, within 5 s. If only the queried segment is unchanged, it notices at its next poll, and until then `@latest` can return the copy's version.

Cost: one read for each snapshot load, and for each pointer of a segment that is new to the reader.

Tests: `EndpointChangeTest`.
