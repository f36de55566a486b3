# `verify` and `repair` never finished on a busy segment

An independent model tester found it. With 9,000 retained versions and a stream of additions, both commands had listed the segment about 48 times after 90 s.

## Cause and fix

`PointerVerifier` read all evidence again whenever some was ahead of a pointer that had moved. A listing that outlasts two publishes always is.
The collector used the same loop. The later pointer is now compared with the same listing.

That listing can clear a pointer, but cannot prove damage: its pages may have missed the current object and included its successor's upload.
A pointer that looks damaged and has stopped changing therefore gets a new listing.

The next version's record is still read after each pointer read. A process whose single round trip always outlasts a whole publish would still repeat that.

## Test

`PointerDamageTest.publishesDuringEveryListingDoNotRepeatIt`.

## Cost

One more round of reads for a damaged pointer that changes during its verification.
