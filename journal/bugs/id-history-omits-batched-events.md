# The history of an id omitted events that shared a request

Found by an independent model tester, on 932d20be.

**Symptom.** Unsubscribe, subscribe and unsubscribe in one request gave two entries. The first unsubscribe was recorded nowhere.

**Cause.** A request was reduced to the latest addition and removal of each id, and that list was stored as what it had named.

**Fix.** The load's list has every distinct event, so it may repeat an id. The encoding allowed that already, and 0.6.0 reads the first of each action. A load's entries are in the order of their times.

**Test.** `SegmentEndpointsTest.theHistoryOfAnIdListsEveryEventOfARequest`. The fault test's checker had expected the reduced list, and now expects every event.

**Cost.** The stored size of the events that used to be omitted.
