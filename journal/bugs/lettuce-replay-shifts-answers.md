# Lettuce shifts the answers of a replayed SMISMEMBER

Found by an independent model tester, on ca33540. [A later entry](../decisions/resp-errors-and-partial-replies.md) has the fix for closes by a reader.

**Symptom.** A proxy closed the connection within the reply for 1,000 ids. Lettuce 7.9.0 returned 1,360 answers, and 91 of 143 members were `false`.

**Cause.** Lettuce resends the command on a new connection, and keeps the elements that it had decoded. The reader's bytes are correct.

**Attempts.** A proxy in front of a real reader rewrote the reply for three ids, and closed the connection after its first element.

| Idea | Result with Lettuce 7.9.0 |
| --- | --- |
| Recognise the repeat | All bytes of the second connection, with its handshake, equal those of the first. It may also reach another reader. |
| RESP3 booleans, a set or a nested array | Four answers, as with an array |
| A streamed array or one bulk string | Lettuce fails on the complete reply too |

Refusing a `SMISMEMBER` that is the first query of a Lettuce connection would prevent it, but fail ordinary programs at every start. That was not built.
`disconnectedBehavior(REJECT_COMMANDS)` gave no wrong answer in 16 cuts, so the manual prescribes it.

**Tests.** `RedisClientFaultTest` shows the failure, and checks that option.
