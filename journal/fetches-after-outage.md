# Warm caches fetched twice after an outage (partly fixed)

**Found by** `fault-test --scenario outage --duration 2m` with seed 1, at 34e7368 on 4 cores. One of 13 outages was followed by 2 fetches,
where the rule allows none. No check missed, and no cached byte was lost. That run logged no rules, so its cause is inferred from two
later runs, which both passed.

**Cause.** The second run showed the planner moving one replica among four small segments, five times. The third recorded the planner's
input. Replayed for those four segments with a budget of one copy, it moved the replica three times, each in an interval where the gaining
segment had 3,000 to 21,000 probes instead of a few hundred. The workload sends occasional batches of 10,000 ids. `RateEstimator` capped an
interval at about 450 times the segment's rate, so one batch on a warm segment counted as a surge. The new replica then loads the segment.
An outage contributes only the retries after it, up to four times the usual probes in one second.

**Fix.** An interval counts at most the largest of 100 probes, twice the rate, and the segment's recent peak, which decays over 15 s.
In the replay, rates doubled within an interval 10 times instead of 27, and no isolated batch moved the replica.

**Still open.** Two bursts within seconds look like the start of a campaign. In the replay, 3,151 and then 10,004 probes moved the replica,
and it moved again when the rate fell. The scenario can therefore still fail.

**Failed attempts.** I first guessed that partly empty intervals around an outage reorder the rates. Ignoring drops that all segments share
left all three moves, so I discarded that change. A cap without the floor of 100 slowed the start of a campaign on a cold segment.

**Tests.** In `AssignmentPlannerTest`, the two `oneLargeBatch...` tests fail without the fix.
`expectedFailureTwoLargeBatchesSecondsApartMoveNoReplica` shows the remainder.

**Cost.** A surge on a warm segment is noticed one second later. Large batches that are over about 15 s apart add less to a segment's rate;
the effect on hit ratios was not measured. The planner reserves 8 more bytes for each rated segment.
