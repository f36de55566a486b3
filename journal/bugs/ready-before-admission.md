# A restarted reader was ready with an empty cache

Three real readers with a hot segment of 64 MiB restarted together, on a store that allowed 30 reads a second. At 0ac20c48 one was ready with all three members
but nothing cached, and 498-605 of 1,000 checks got `overloaded` (three of four runs). `FleetTest.aRestartedFleetIsReadyOnlyWithItsHotData` failed once in CI.

## Cause

The planner answers a report at once, but admits its sender only on its next tick. So a reader's first plan can have a target without that reader.
The reader then has an empty share, lacks no page of it, and reported itself warm. That fact outlived the plan: the next plan admitted the reader, which became ready,
and the planner counted it as a warm holder. A log of each sample showed a reader that was `ACTIVE` with 2,642 of 2,642 expected hits a second missing.

## Fix

A reader that has never been warm measures its progress only for a target that contains it. `MemberStateMachineTest.isNotWarmForAPlanThatPrecedesItsAdmission` fails without that.
The alternative, to delay the reply until the tick, adds up to 100 ms to each start and leaves the same fault with a planner of 0cd6bf2.

## Wrong guesses

- That `isWarm` saw no missing pages before the segment's directory had been read. An unread directory counts with the whole segment's rate.
- That the allowance of 7 missing hits a second was too high. The share had 2,600.
- That a passing run of `FleetTest` on 32 cores said anything about a race between a report and a tick. On three cores it failed 19 of 30 times without the fix, and 0 of 30 with it.

The restart times that were measured from ba8a5328 to 2ca49b20 may include readers that were ready too early.
