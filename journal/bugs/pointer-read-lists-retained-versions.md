# Checks and additions waited for a listing of all retained versions

An independent model tester found it. With listings of 250 pages, additions and checks with a last-seen version took up to 20 s.

## Cause and fix

A pointer whose current version had no record was treated like one of release f3adcc0, for which the objects are the evidence. Every publish passes through
that state between its swap and its record. The listing is now skipped if the version has links and its predecessor has a record. Its release
records a version before any later one, so the missing records show that none was acknowledged.

Requiring only the links was rejected: a backup that lacks the recent history still needs the listing.

## Test

`PointerDamageTest.pointerReadBetweenASwapAndItsRecordListsNoObjects`.

## Cost

One GET replaces the listing.
