# Store identity

## Problem

In b4ced8b a Java client checked members by incarnation but trusted its seeds. With a reader of another store at the seed
address, a pause of the remaining member sent one query to the seed, whose assignment the client then adopted:
`contains(opted-out, 7)` changed from true to false, and stayed false. HTTP clients had no check at all.

## What identifies a store

Only the last option was built.

| Option | Assessment |
| --- | --- |
| Endpoint and bucket | One store has many endpoint spellings, and two stores can share one. |
| The catalog's incarnation | Every rebuild would disconnect all clients. |
| A hash of the oldest history record | An empty bucket has none, and finding it needs a listing of all segments. |
| One random id that publishers write under `guard/` | Readers are upgraded first and may write only `members/`, so they would have no id and could not restore it. |
| One random id under `members/`, which running servers restore | A server that starts between a deletion and the restoration creates another. Whichever id wins, the other's clients fail until they are restarted. Waiting before the creation slows every first start, and does not cover a paused server. |
| A grow-only set of random ids under `members/` | Chosen. Servers merge what they know into the key and accept every id in it. `If-None-Match` keeps it at one id unless the key was damaged. |

[membership.md](membership.md#address-reuse) had rejected a stored id because a copied bucket keeps it, and a staging copy is the
likeliest other store. So the id includes a hash of the bucket name and prefix. The costs: one bucket under two names, such as
access point aliases, counts as two stores, and a copy under the same name on another server counts as the same one.

A server whose own endpoint leads to another store with the same bucket name merges the ids of both. It then serves that store's
data anyway.

## Where it is checked

| Path | Check | Reason |
| --- | --- | --- |
| Native | By the client, in the reply to HELLO | HELLO ends with the token, so a new field would break b4ced8b's readers. Its client ignores the reply's payload. Requests are read-only and still follow HELLO at once. |
| HTTP | By the server, in every request | A load balancer hides connections, and a writer must refuse before it publishes. |
| Between readers | None | Every connection already names an incarnation that is registered in the caller's bucket. |

A starting reader accepts connections before it has read the key, and clients probe a dead address every 25 to 500 ms. If it
answered like a reader of b4ced8b meanwhile, bound clients would accept it. So it sends an empty list, which bound clients refuse.

At first such a reader served unbound clients, so that a failure of `members/` could not stop it. That brought the original fault
back: with the key throttled, a client got 40 answers and no id, a reader of another store took the address, and `contains` changed
from true to false. Now a server waits up to 5 s for its first read before it accepts connections, and refuses queries
while the failures are transient. Only a server that the store has rejected serves without an id, because read-only readers must keep
working. If no process may create the key, their clients stay unbound.

The refresh adds one GET per server every 5 s to a reader's 25 catalog GETs.

## The upgrade

b4ced8b's readers issue cursors without a digest while any member's incarnation lacks the top bit. The code that read the bit
is deleted, but readers must still set it: with the bit cleared, `tools/compatibility/upgrade-readers` failed with
`invalid_argument` for an old reader's cursor.

`.ci/checks/upgrade` took 123 s on 6 cores, including builds of both releases. Each Java client got about 139,000 exact answers
and no failure, and 280 cursors crossed from each release to the other.

One run continued with a rollback of all four readers to b4ced8b: about 283,000 exact answers per client, no failure, and about 490
cursors in each direction.

## Exact rules in 0.6.0

The first reader or writer of a bucket writes a random number to `members/store-id`. The store id is that number and a hash
of `--store`, so give all readers and writers the same bucket name and prefix. Their endpoints may differ.
The key also holds a fingerprint of the modification time of `guard/conditions`, which a copy does not keep.

| Event | Effect |
| --- | --- |
| `catalog/` is lost or rebuilt | None |
| The key is deleted or corrupt | Each reader and writer reads it every 5 s and restores it. One that starts before that creates a second id, and within 10 s all accept both. |
| Only `guard/conditions` is rewritten or deleted | None, if a server of release 0.5.0 or later has run since `guard/origin` was written |
| The key is lost while no reader or writer runs | The store gets a new id. Restart the clients. |
| The bucket is copied to another bucket name or prefix | The copy has another id. |
| It is copied or moved to the same name on another server | The copy has another id. Restart the clients after a move. |
| All its objects are rewritten, as in a full restore in place | Within 5 s the store has another id, also on running servers. Restart the clients. |
| A restore is confirmed | Within 5 s the store has another id. Restart the clients. |
| The copy keeps modification times, as a disk snapshot or replication does, or was taken under 0.4.0 | The copy has the same id. Before its first reader or writer starts, delete its `members/store-id` and `guard/conditions`. |
| A server has not read the key yet | It is not ready, and refuses native and HTTP queries and loads. |
| The store denies a server the key, or its creation | Its id is the fingerprint, which exists from the first publish on. It refuses clients that are bound to the random number. Servers and clients of 0.4.0 ignore a fingerprint. |

## HELLO and older releases

Clients use the second list. The first is for 0.4.0, and is empty if the only id is a fingerprint. A reader of 0.4.0 sends only
the first. A client that is bound to a fingerprint accepts it, unless one of its ids has another URL hash.

A reader that has not read its ids sends n = 0, and refuses queries unless the store denied it the key. Once it has them, it closes that connection at the next request.
A reader of release 0.3.0 sends an empty payload, which a client accepts.
