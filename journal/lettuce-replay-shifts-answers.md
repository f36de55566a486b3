# Lettuce shifts the answers of a replayed SMISMEMBER

Found by an independent model tester, on ca33540. Open.

**Symptom.** A proxy closed the connection within the reply for 1,000 ids. Lettuce 7.9.0 returned 1,360 answers, and 91 of 143 members were `false`.

**Cause.** Lettuce resends the command on a new connection, and keeps the elements that it had decoded. The reader's bytes are correct.

**Why Roost cannot fix it.** The resent command equals a new one, may reach another reader, and the first reader saw its whole reply accepted.
Only refusing every `SMISMEMBER` of Lettuce would prevent it. `disconnectedBehavior(REJECT_COMMANDS)` gave no wrong answer in 16 cuts, so the manual prescribes it.
