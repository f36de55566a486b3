# `roost gc` deleted what a writer's longer retention kept

The project's own notes had it as a lead. Beside `roost writer --retention 7d`, a plain `roost gc` deleted replaced versions after 15 minutes,
as did a second writer without the option.

## Cause and fix

The value existed only in its process. Each writer now renews an empty key that names it (`RetentionLease`), and every collector applies the longest.
A running collection lists those keys again before a delete if its listing is over a second old.

| Option | Result |
| --- | --- |
| The retention in each mark | A mark that `roost gc` writes while the writers are stopped has the short one. |
| One key that each writer overwrites | The shorter of two writers wins half of the time. |
| Keys that expire by themselves | A `roost gc` job deletes everything during a long stop of the writers. |
| Keys that only another writer deletes, after 12 of its own renewals without one of theirs | Chosen. |

## Tests

`GarbageCollectorTest.retentionOfAStoppedWriterBindsOtherCollectors`, its two successors, and `WriterServerTest.recordsItsRetentionForOtherCollectors`.

## Cost

A PUT and a LIST every 5 minutes for each writer, and a LIST for each collection. A lower `--retention` takes effect an hour after the last writer with the
higher one stops. Writers of earlier releases record nothing.
