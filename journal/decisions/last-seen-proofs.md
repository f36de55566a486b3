# Python proves its last-seen versions in separate requests

**Problem.** After a restore of disks, a higher version need not descend from a lower one. So the client must keep each version until a server has found its tag in the history.
It sent them all with the next query. Keeping eight [missed a loss](../bugs/python-eight-versions.md), and keeping all [exceeded the limits](../bugs/python-record-versions-limit.md) of [a request](../bugs/python-wide-count-too-long.md).

No subset suffices: a restore between two publishes loses the earlier one, and the client does not know which two.

| Option | Outcome |
| --- | --- |
| Report a loss when a publish returns a number that was seen before | It misses a store that others have published past that number. |
| Keep all, and prove them at the next query | A consumer that only publishes would keep 350,000 versions a day at four a second, and its first query would read the history of each. |
| Prove them on a reader during publishes | A publisher may have no reader or read token, and its loads would wait for readers. |
| Send the previous version with every load | It changes every write route, forwarding and the identity of a repeated request, and adds a history read to each commit. |
| Chosen: a proof request to the server that the call uses anyway | |

A proof is a query of one segment with up to 64 minimums, whose version then replaces them. On a reader it is a count, which reads no ids. On a writer it is `GET /version?last_seen=`, which needs any right.

- A query or freeze proves first if its minimums would add over 1,024 characters. Each proof includes the previous one's result, so the last implies all, whatever other threads record meanwhile.
- A write proves the oldest 64 once for every 32 new versions. It does so before it sends anything, so that an interrupt hides no acknowledgement. It makes one attempt, and a failure fails no write.
- If a writer reports a loss, the client keeps only that batch and the highest version. They fail every query, so its memory stays bounded then too.

**Cost.** One write in 32 versions waits for a pointer read and up to 64 history reads, eight at a time. With a writer of 0.6.0 these proofs are refused, and the versions accumulate.
