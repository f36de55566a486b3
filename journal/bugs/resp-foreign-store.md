# Redis and plain HTTP clients accept another store (partly fixed)

The manual listed it as a limit. An independent model tester showed it on b050df6: a staging reader took a dead reader's address, and `SISMEMBER opted-out 7` changed from 1 to 0.

**Cause.** A RESP client had no way to name its store. HTTP clients have had a header for it.

**Change.** The user name `roost-store-ID` names it. Redis clients send their user name on every new connection, and a reader of another store refuses it and the queries that follow.

**What no design can fix.** A client that names no store sends the same bytes as a rightful client of the other store, and keeps no state that a reply could contradict. A reader that refused it would refuse
every unmodified Redis client and `curl`. Different tokens for different stores have the same effect as the name.

A file on the host that records which store last used an address was considered. It would refuse the new store's rightful clients
too, and a pod that inherits an address shares no disk with its predecessor. `tools/known-issues/test_wrong_answers.py` shows the remainder.

**Test.** `ReaderServerTest.refusesARespClientWhoseUserNameNamesAnotherStore`.

**Cost.** None.
