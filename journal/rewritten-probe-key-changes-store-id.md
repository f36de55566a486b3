# Rewriting `guard/conditions` can change the store id (not fixed)

The project's own notes had it as a lead. Running servers keep their id through such a rewrite, and record the new fingerprint within 5 s. If another server
starts before that, it takes the store for a copy and creates a new id. The running servers then conclude that their endpoint leads to another store, and refuse their clients.
No answer is wrong, and restarted clients work.

The running servers see exactly what they would see if their endpoint had moved to a disk snapshot that was given its own id as the manual says: another
fingerprint, other nonces and the same `guard/origin`. Keeping their id there would bind the original's clients to the snapshot, and so trade a refusal for wrong answers.

Letting a new server wait for the others was assessed and not built. It would delay the first start on every copy, and still fail after a store outage or a pause.

`StoreCopyTest.expectedFailureServerThatStartsAfterARewriteOfTheProbeKeyKeepsTheId` shows it.
