# The documented replay removed an id from a complete backup

An independent model tester found it while reviewing the new restore procedure. A backup held a removal of id 7 without a load id, and its later
addition with one. The replay applied the removal again, and answered the addition with its old version.

## Cause and fix

The manual said to repeat every load since the start of the copy, and that additions can keep their load ids. That is safe only if no earlier
load of the replay applies again. Roost answered each request correctly, since a load without an id is a new load. The procedure now
prescribes new load ids for the whole ordered replay, unless it has only additions. Only the manual changed, so there is no new test.
