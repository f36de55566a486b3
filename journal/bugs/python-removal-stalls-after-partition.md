# A Python removal waited 300 s after a partition

Found by an independent model tester, in the review of [the writer's probes](partitioned-rollback-commits.md).

**Symptom.** After a partition of 6 s, a removal, rollback or deletion took 301 s, and then committed once. On 9157ec8 it took 7 s.

**Cause.** The writer's kernel ended the connection, and the partition dropped its reset. The client had nothing to send, so only its read timeout ended the attempt.

**Fix.** The client's connections send keepalive probes every 3 s, and the first after the partition gets a reset. The calls now take 7-9 s.

**Test.** `test_a_load_enables_keepalive_probes` checks the socket options. Only the tester's script has a real partition.

**Cost.** One probe per idle connection every 3 s. Other HTTP clients need keepalive or a timeout of their own.
