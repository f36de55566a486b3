# A copy's writer forwarded updates to the original

A writer followed any hint under `catalog/leaders/` that it had seen change, and whose writer was ready. That excludes a copy taken once. But replication, or a
repeated sync, also copies each renewal, and the copied tickets look like contention. The copy's writer then sent its updates to the original's writer,
and acknowledged them although its own store never had them. A removal in a staging copy removed the id in production. Only callers that name no store id were affected.

| Option | Outcome |
| --- | --- |
| Send the forwarder's store id with each request | Every update would get a 503 before it is published locally, and a local failure would be an unknown outcome. |
| Name the endpoint in the hint | The writers of one store may use different endpoints, and would stop forwarding. |
| The follower writes a nonce, and the leader proves that it has read it | Exact, but forwarding starts a second later, and several followers need a key each. Not built. |
| **The store id is part of the hint's key** | Chosen. A copy's writers never read the original's hints, and it costs no request. |

A copy with the same name and modification times [has the same id](copy-has-same-store-id.md) until the operator deletes two keys, as docs/fleet.md says.
The test for a changing hint stays for that case. It protects a disk snapshot, but not a replica that is still being updated.

Test: `UpdateRouterTest.aContinuouslyCopiedHintDoesNotSendUpdatesToAnotherStore`, which found the copy's id in the original before the fix.
