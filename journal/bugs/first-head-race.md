# A starting writer's threads race to create the first head (no bug)

The project's own notes listed this race, after `WriterServerTest.rebuildsADeletedHeadBetweenCollections` had failed on a head that its guard rejected.

The collector, the head repair and a load each create a missing head with `If-None-Match`. One wins, and the others get a 412. A stalled one succeeds only if the
head has been deleted again by then, as that test does. It thus replaces a missing head with one that the guard rejects or that is rebuilding. Readers serve none of the three, and the next
repair rebuilds each alike. The test writes such a head on purpose and requires its rebuild.

One lock for the three threads would not remove the state, since any other process, or a request that is delayed in the network, can write the same head. It would
also put the repair's two reads a second in front of announcements. Nothing was changed.
