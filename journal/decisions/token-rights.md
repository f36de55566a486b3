# Tokens with names and rights

**Problem.** A mail worker needed the publishing token to record an unsubscribe, and that token could delete the opt-out list. Any read
token could export every tenant, and the history named nobody.

**Limit.** A cached check takes some hundreds of nanoseconds, so its authorization may cost a few: no hash, no allocation, no new cache line.

## Where a right is checked

| Option | Result |
| --- | --- |
| In version resolution, which every query passes | It needs the principal in every signature below the protocols, and resolutions are cached across callers. Not built. |
| Forward the caller's token with each peer request | Peer connections are shared, so each frame would carry it. The entry reader has already decided. Not built. |
| **Where a protocol turns text into a prepared expression** | A few call sites. Tests enumerate the routes, frame types and RESP keywords, and fail for one without a row. |

A token with `read=*` costs one boolean. For any other, the prepared expression remembers the last principal that passed, so a repeat costs one
comparison. A reload creates new principals, which invalidates that without bookkeeping. Otherwise each operand costs one search of a sorted set.

Tokens used to be compared one by one in constant time, for every HTTP request. They are now looked up by SHA-256, once for each connection or
distinct set of HTTP headers.

One reader and a Python socket client shared two cores of a busy machine. The client pipelined cached checks of `t42.sN EXCLUDING opted-out` for 100 segments,
and alternated the tokens four times, 4 s each. Native and RESP differ by less than their noise. The code before this change was not timed.

| Wall time of a check, ns | Bare token | `read=t42.*,opted-out` |
| --- | --- | --- |
| Native | 614, 655, 632, 587 | 616, 501, 568, 597 |
| RESP | 362, 370, 393, 377 | 336, 385, 364, 385 |
| HTTP | 2,746 (the JVM's first run), 1,797, 1,667, 1,707 | 1,798, 1,856, 1,779, 1,881 |

HTTP's median is 7% higher, although it runs the same check. Two restricted tokens that alternate on one expression defeat the remembered principal; that was not timed.

## Decisions

- **A pattern is a name or a prefix.** The names of a prefix are adjacent, so a listing seeks to each pattern. Filtering pages of all segments
  would reveal other tenants' names in the cursor, and scan a million segments to find none.
- **A peer has `read=* admin=*`.** `FILL` returns any object's bytes, and a peer message moves the placement, so `read=*` alone must not send them.
  A `peer` field would be more exact, but readers hold the whole file anyway. A bare token would not do in a shared file, because it publishes.
- **Tokens share versions.** The token's name is a note, and updates with different notes did not combine, so two tenants' unsubscribes would have
  taken turns. A combined version now lists one name for each load. The record's format is unchanged.
- **A line may not start with a field.** The end of a wrapped line, such as `write=t42.*`, would be a guessable token with every right.

## Ways past a pattern that the first design had

| Way | Found by | Now |
| --- | --- | --- |
| The assignment that every client fetches names the hot segments | Reading | Filtered by `read` |
| A dry run returns samples of the removed ids | Reading | Needs `read` |
| A freeze's `last_seen` reveals another segment's version | Reading | Needs `read` |
| `GET .../version?load_id=` writes that load's start version | Reading | Needs `add` |
| An addition with `base=0` revived a deleted opt-out list with one id, so checks passed instead of failing | The test | Needs `write` |
| So did the tombstone's number as the base, after the fix for 0 | The test | Any `base` needs `write` |
| `admin` alone, as in the readers' token, deleted any segment by setting `expire_after_seconds=1` | Review | An earlier expiry needs `write` |
| Only the leader checked that a forwarded `remove` event had `write`, and its token file may differ | Review | The forwarder checks too |

The cardinality in a load's response still tells a token with only `add` whether the id was present. Clients parse that field, so it stays.
