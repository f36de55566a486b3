# A retried delete leaked stripes on a sharded test store

An independent model tester throttled the DELETE of a stripe. The retry took the object's length from the primary object, which was
gone, and left the stripes for ever. It now looks for the length marker, which is deleted last, with the same number of requests.
`ShardedObjectStoreTest` shows it.

A collector that is killed between the two steps still leaks them. Deleting the stripes first would make an expired version look
truncated to a running query.
