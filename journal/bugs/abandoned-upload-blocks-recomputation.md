# An abandoned upload stopped the recomputation of a missing object

Found by an independent model tester.

**Symptom.** `repair --from` refused, although the backup held the very object, and offered only objects that lacked an unsubscribe.

**Cause.** A missing object beside an upload of the next version was taken as proof that the version had been replaced and collected.

**Fix.** That proves nothing while a complete catalog still names the object, since a successor is announced before it is acknowledged. `PointerVerifier` follows the same rule, so `verify` names the object and not the pointer.

**Test.** `ObjectRecomputerTest.anAbandonedUploadDoesNotStopTheRecomputation`. `doesNotReviveAVersionWhoseSuccessorHasNoRecord` keeps the case without a catalog.
