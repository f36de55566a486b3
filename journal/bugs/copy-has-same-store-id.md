# A copy of the bucket had the same store id

[store-identity.md](../decisions/store-identity.md) recorded three limits, and an independent model tester showed the first: on a bound client,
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

A running server whose endpoint moves to a copy that no server has opened used to keep its ids. It now retires them, because
[`guard/origin`](whole-bucket-restore.md) tells a copy from a lost key. Test: `StoreCopyTest.serversThatRunThroughARestoreRefuseTheirEarlierClients`.

## What remains

No design can let a server detect a copy that keeps the name, every byte and all metadata, such as a disk snapshot or replication
with modification times. Each request gets the same reply as from a store that has moved. Only the operator knows which it is.
`tools/known-issues/test_stores.py` shows it. These options use evidence outside the store, and none was built:

| Option | Assessment |
| --- | --- |
| The endpoint is part of the id | Clients would refuse the readers that reach one store through different gateways. |
| A running server of a known endpoint vouches for a new one, through the key | It separates a snapshot at another address. But restarting the only reader with another spelling would refuse all clients for good, and a cloned cluster has the same host names. |
| Ids that change periodically, and that clients follow | It detects only a snapshot that is older than the client's id, and no live replica. Servers of b050df6 restore every id, so the key would grow without a bound. |
| Clients compare the object of a last-seen version | Last-seen versions already refuse a copy that is behind. This adds only the case of equal numbers, not a copy that is ahead. |

This design also misses two cases that it cannot tell from harmless ones:

- A copy that was taken before a server of this release stored the fingerprint looks like an upgrade.
- Two same-named stores whose probe keys were written in the same second have the same fingerprint.

The costs are one more GET per server every 5 s, and a restart of the clients after a bucket is moved or restored by copying.
