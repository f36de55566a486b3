# A copy of the bucket had the same store id

[store-identity.md](store-identity.md) recorded three limits, and an independent model tester showed the first: on a bound client,
`contains` changed from true to false when a reader of a same-named copy took over an address. An id came only from an object's
content and the bucket's name, and a copy has both.

Copying through the S3 API cannot keep modification times. `guard/conditions` is written once, by the first publisher, so a hash of
its time is a fingerprint of the place where it was written. `members/store-id` now holds that fingerprint beside its nonces. It has
the form of a nonce, so servers of b050df6 keep it, and clients keep their ids through an upgrade. A second key was rejected,
because a copy without it would look like a bucket of b050df6.

| Limit | Now |
| --- | --- |
| A copy has the same id | A server discards a set that has only other fingerprints. |
| A server whose endpoint moves to another store merges its ids into it | If the fingerprint has changed, and the set has the new one and none of the server's nonces, the server drops its own. |
| A server that is denied the key binds no client | Its id is the fingerprint, which needs no write. All servers of the store accept it. |

`StoreCopyTest` shows all three. `ObjectIdentityTest`, which fakes one store from two, had to share the probe key as well.

## What remains

No design can detect a copy that keeps the name, every byte and all metadata, such as a disk snapshot or replication with
modification times. Each request gets the same reply from both, exactly as from two endpoints of one store, or from a store that has
moved. Only the operator knows which it is.

This design also misses three cases that it cannot tell from harmless ones:

- A copy that was taken before a server of this release stored the fingerprint looks like an upgrade.
- A running server whose endpoint moves to a copy that no server has opened sees only a rewritten probe key, and keeps its ids.
- Two same-named stores whose probe keys were written in the same second have the same fingerprint.

The costs are one more GET per server every 5 s, and a restart of the clients after a bucket is moved or restored by copying.
