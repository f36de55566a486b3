# A damaged disk block stops a replacement until its key is deleted (open)

Found by an independent model tester, as a cost of [comparing the store's checksum](transit-damage-taken-for-corruption.md).

**Symptom.** After one bit of an addition's file in `roost store` was inverted, a replacement and a deletion failed with `store_unavailable`.

**Cause.** That store serves the block under its old ETag, which gives the same responses as permanent damage in transit.

**Why it stays.** Taking the object for corrupt lets a redelivered addition put a removed id back, if it is intact. Taking it for intact drops that addition, if it is not.
A rollback works, and so does deleting the key, as the error says.

**Test.** `TransitDamageTest.permanentDamageInTransitDoesNotMarkABaseAsDamaged` requires this refusal for those responses.
