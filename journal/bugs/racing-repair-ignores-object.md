# A repair that lost a race printed `republished`

An independent model tester found it. `repair --object KEY` lost its compare-and-swap to another repair, and exited with 0 although the segment had other ids.

## Cause and fix

The outcome was set before the pointer was written. It is now derived from the final pointer, which must continue one that
this repair sent. That also covers a write whose response was lost. A loser with `--object` gets `conflict`, and a plain one prints `intact`.

## Tests

`PointerRepairerTest.repairWithAnObjectKeyThatLosesARaceGetsAConflict`, `repairThatLosesARaceDoesNotClaimToHaveRestoredTheLatestVersion` and
`repairWhoseResponseIsLostFindsItsVersion`.

## Cost

Of two overlapping repairs with the same `--object`, one fails.
