# A running collection ignored a longer retention

An independent model tester found it. About 260 versions that `history` showed as `retained` under an acknowledged 7-day policy were then deleted.

## Cause and fix

The collector read the policy once for a whole plan, on the assumption that every reason to delete is permanent. It now
reads the pointer before each attempt to delete a replaced version, retries included, and stops if the retention has risen.
It deletes the oldest version first.

The smaller `settings/` key is not enough for this read: a policy change that crashed before writing that copy is
acknowledged by its repeat without one.

One delete per collector can still follow the acknowledgement: the one whose pointer read came before the change. Its version
had passed the earlier retention at that read. S3 cannot make a delete conditional on another key.

No protocol can save that version, since a request that was sent may be applied at any later time. `If-Match` on the delete does not help: the ETag of an immutable object
cannot be changed. The policy change could finish announced deletes itself before it acknowledges, but that loses the same version, only sooner.
`expectedFailureLongerRetentionStopsADeleteThatWasSent` shows the remainder.

## Test

`GarbageCollectorTest.longerRetentionStopsARunningCollection`.

## Cost

Two sequential requests for each deleted version instead of one.
