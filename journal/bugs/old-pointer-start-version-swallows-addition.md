# A start version from an old pointer made a new addition the repeat of an earlier one

An independent model tester found it, in 0.6.0 too. While a pointer was put back, `GET /version` returned its number unverified. The caller's addition failed with `corrupt_data`, and its retry after the repair
had the default load id of an identical earlier request. It got 200 with that old version, although the id had been removed since.

The retry cannot be told from a delayed copy, so the number must never go back. `SegmentPublisher.readVersion` now reads the catalog beside the pointer, and verifies the pointer if the catalog is ahead or incomplete.
Always verifying was rejected: it takes a second round trip, and two more whenever a busy list publishes between them.
The form with parameters is unchanged, because the clients that use it send a load id.

**Cost.** A read of the catalog, which concurrent requests share, in parallel with the pointer's. A second independent model tester found that the request now waits while the store throttles `catalog/`,
for over 60 s. No load is acknowledged during that time either.

**Test.** `PointerDamageTest.noStartVersionIsReadFromADamagedPointer`.
