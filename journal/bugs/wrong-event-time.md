# A wrong event time overrules later events

Open. It was recorded as a limit when event time was built.

**Symptom.** An export whose `as_of` is later than its source's watermark removes an acknowledged addition. An event with too late a time overrules the id's true later events.

**Why no fix is possible.** Take an addition of id 7 at 10:20, and then an export without id 7, dated 10:30.

1. The export is complete up to 10:30. Id 7 was removed at 10:25, and that event is late or lost. Id 7 must go.
2. The export is complete only up to 10:10. Id 7 must stay.

Roost receives the same requests at the same moments in both. Any rule is wrong in one of them. The same holds for a removal event that is dated 10:30 and happened at 10:30 or at 10:10.

**Options considered.**

| Option | Why it fails |
| --- | --- |
| An export never removes an id that an event added | Wrong in case 1, and exports could no longer repair a lost event |
| Limit a time to its arrival | Both cases arrive after 10:30. A repeat would also get another time than its first copy. |
| Accept no time ahead of the writer's clock | It narrows the error by a minute, and refuses callers whose clocks are slightly ahead |

**What limits the harm.** An export that drops ids after an addition needs `--allow-removals`, and `--max-removed-share` bounds it. The manual now prescribes [the watermark](snapshot-start-drops-late-unsubscribe.md), and says how to correct a bad export.

**Test.** `EventTimeTest.expectedFailureAnExportWithAnOverstatedTimeKeepsALaterEvent`.
