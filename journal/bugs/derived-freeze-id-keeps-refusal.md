# A dated freeze stayed refused after the advised policy change

Found by an independent model tester, in the fix of [dated-freeze-resend-unites](dated-freeze-resend-unites.md).

**Symptom.** A freeze with `as_of` and no load id was refused because its segment lacked event time. After `roost policy --event-time` it was refused again.

**Cause.** The refusal was recorded under the derived load id, which no policy change alters.

**Fix.** Without the policy, the freeze is refused before it gets an id. Other guards' refusals still bind the identical freeze.

**Rejected.** The policy's revision as part of the id: a resend across any policy change would unite two results again.

**Test.** `SegmentEndpointsTest.aDatedFreezeWithoutALoadIdPublishesOnceThePolicyIsSet`.
