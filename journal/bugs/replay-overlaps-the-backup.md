# A replay that overlaps the backup lost an addition

The first restore procedure said to start the replay at or before `replay_from` and to keep the load ids, so that the backup's loads
would be skipped. On real processes, with every request answered 200:

| Before the backup | Replay | Result |
| --- | --- | --- |
| Remove 7 without a load id, then add 7 as `u` | The removal has a new start version, so a new digest, and applies. `u` is a repeat. | 7 is lost |
| Add 9 as `bad`, then roll back as `rb` | `bad` applies again, since a rollback undid it. `rb` is a repeat. | 9 is back |

The command line and the Python client generate load ids by default, so the first row needs only one removal by hand. The existing test
gave every load an id and had no rollback.

A replay is correct if it applies all of a suffix of the loads: each id ends as the last load that names it left it. Load ids skip an arbitrary part of the overlap.

| Option | Verdict |
| --- | --- |
| Apply a repeated addition again if a later version removed its ids | Rejected. The store sees the same requests after a real resubscription and a late resend, and a load id commits at most once. |
| Replay only the loads above the restored version | Chosen. There is no overlap, and every acknowledgement names its version. |
| Replay the overlap with new ids | Chosen for callers that kept no versions. A later redelivery of a lost load under its original id applies once more. |

`ReplayTest` runs both procedures and the one that they replace.

## Commands during a restore

After a restore was killed, `roost list` printed a partial list and exited with 0, and `policy` and `cancel` reported a damaged pointer. Only servers and
writes checked the restore's mark. `list`, `history`, `verify`, `policy` and `cancel` now read it first, which costs one request.

A stopped run that resumed after another had finished did no harm, but gave the wrong error. A backup to a directory failed with `internal`, since its upload
had been aborted. A restore advised starting again on another prefix, although the store was in use. Both now check for the other run before they report.
