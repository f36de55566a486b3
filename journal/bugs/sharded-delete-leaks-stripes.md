# A retried delete leaked stripes on a sharded test store

An independent model tester throttled the DELETE of a stripe. The retry took the object's length from the primary object, which was
gone, and left the stripes for ever. It now looks for the length marker, which is deleted last, with the same number of requests.
`ShardedObjectStoreTest` shows it.

A collector that was killed between the two steps still leaked them, since listings hid a marker without its primary object. They now show it as an
empty object, which the next collection deletes by its usual rules. The same test covers that. The cost is that an upload is listed just before it completes.
Deleting the stripes first was rejected: an expired version would look truncated to a running query.
