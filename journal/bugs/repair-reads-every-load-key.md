# `repair` read one key for every addition

An independent model tester found it before any release had it. For one missing record among 260 versions with 6,000 additions, `repair` read 6,501 load keys.

## Cause and fix

`repair` searches `loads/` for the copy of a missing record, and the collector had begun to store the keys of combined additions there. They
now have the prefix `additions/`, so a search reads one key for each version.

## Test

`PointerRepairerTest.readsNoKeyOfACombinedLoad`.

## Cost

A look-up of a load id beyond the short history sends one more GET, in parallel with the others.
