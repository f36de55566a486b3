# The repeat of a removal erased a later unsubscribe

An independent model tester ran `roost publish --remove --load-id X` in a store outage, added the id again, and repeated the command. It exited with 0 and removed the id.
The first attempt had left no start record, so the repeat recorded its own start.

A repeat after such an attempt sends the same bytes as a first attempt. Only the caller knows the start, so a load id that could drop an added id now needs it, as over HTTP.
That is a removal, deletion, rollback or `allow_removals` without an event time, on a segment that has ever had an addition. The check runs before the start record is written, or the next repeat would pass.
It applies to the command line, `Publisher` and Python, which sends `mode=remove` when it records a start. `publish-all` takes the start as `--allow-removals NAME@N`.

| Option | Outcome |
| --- | --- |
| Require a start with every load id | It refuses nightly replacements and the deletion of a send's audience, which can drop no added id. |
| Refuse only after an addition since the last `allow_removals` | Such a replacement between the addition and the repeat would open the hole again. |
| Refuse only if a removed id is a member | The start is recorded before the input is read. |

A replacement's repeat can still start later and undo another replacement. Python clients of 0.6.0 do not send the parameter, and keep the bug.

The fault test needs the load ids of Python's removals and checks their default start, so its driver removes the parameter. Its `publish-all` and freezes with `--allow-removals` now name a start.
Three storage tests that combined a load id with `allowRemovals` do too.

Tests: `LoadIdTest.aLoadIdThatCanDropAnAdditionNeedsItsStart`, `PublishAllCommandTest.aLoadIdNeedsTheStartOfEachSegmentThatMayDropAddedIds`, and Python's `test_writer_learns_whether_a_default_start_could_undo_an_addition`.
