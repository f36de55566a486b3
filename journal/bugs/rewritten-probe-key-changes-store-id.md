# Rewriting `guard/conditions` changed the store id

The project's own notes had it as a lead. Running servers keep their id through such a rewrite, and record the new fingerprint within 5 s. If another server
starts before that, it takes the store for a copy and creates a new id. The running servers then conclude that their endpoint leads to another store, and refuse their clients.
No answer is wrong, and restarted clients work.

The running servers see exactly what they would see if their endpoint had moved to a disk snapshot that was given its own id as the manual says: another
fingerprint, other nonces and the same `guard/origin`. Keeping their id there would bind the original's clients to the snapshot, and so trade a refusal for wrong answers.

Letting a new server wait for the others was assessed and not built. It would delay the first start on every copy, and still fail after a store outage or a pause.

**Fix.** The new server decides otherwise. Servers store their nonces under the nonce and time of `guard/origin`. A server that finds another fingerprint keeps
the nonces that are both there and in `members/store-id`. A copy has another origin time, and a snapshot that was given its own id has lost `members/store-id`.

**Test.** `StoreCopyTest.serverThatStartsAfterARewriteOrLossOfTheProbeKeyKeepsTheId` and `snapshotGetsItsOwnIdAfterTheDocumentedDeletions`.

**Cost.** One GET and one PUT for each start of a server.
