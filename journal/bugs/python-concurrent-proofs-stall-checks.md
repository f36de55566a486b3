# Concurrent Python checks each repeated the same proofs

An independent model tester found it before a release, while testing [the proofs of last-seen versions](../decisions/last-seen-proofs.md). After one addition to each of 40 operands, 400 concurrent checks each sent 40 proofs, and took 24 s instead of 0.02 s.

Up to two versions of each segment now travel in the query, within the server's limits. Longer lists are proved in a random order, and each is read again first, so concurrent calls share the work. A lock was rejected, since a cancelled or interrupted holder would need yet another exit.

Test: `test_two_versions_of_each_of_many_segments_need_no_proof`.
