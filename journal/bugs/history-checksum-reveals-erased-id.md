# The history revealed an erased id

An independent model tester learned the checksum in the note `update=-1:affc36aa` as an affine function of the id, and inverted it after the update retention had erased the ids.
Combined versions, their load keys and the records of refusals had the same checksum.

These now keep [8 bits of it](../decisions/repeats-without-checksums.md). `ErasureTest.noKeyTellsTheIdOfAnUpdate` runs the same loads with two ids, and requires equal bytes in every key of both stores and of their restored backups.

## What remains

- Records of 0.6.0 and earlier are immutable, and keep their checksums.
- Every record has the checksum and the first and last key of its version's object. Whoever reads the bucket and knows all ids of one version can search for the one id by which its neighbour differs, and continue backward.
  I found this by reading, and `ErasureTest.expectedFailureNoKeyTellsTheIdByWhichTwoVersionsDiffer` shows the dependence. A salt would have to be inside every object, which changes the object format.
  It would also end the comparison of a replacement's repeat, which needs a permanent fingerprint. I did not attempt it.
- An HTTP update without a `load_id` gets a hash of its request, which can be searched too. A secret salt would have to be the same at every writer for as long as a copy can arrive. Not attempted; the manual says to send a load id.
  `SegmentEndpointsTest.expectedFailureADefaultLoadIdDoesNotIdentifyTheAddedId` runs the search.
