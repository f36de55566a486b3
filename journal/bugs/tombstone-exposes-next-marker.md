# A voided marker exposed the next request's marker to a delete

Found by an independent model tester. [late-put-orphans-marker.md](late-put-orphans-marker.md) has the cause, the state of the fix and its tests.
