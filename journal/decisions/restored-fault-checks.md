# Six fault checks, restored

**Problem.** Since 0.7.0, a load that can drop added ids and has a load id needs a start version, once its segment has had an addition. The harnesses were made to pass by
avoiding that refusal. New freezes and due marks loosened three more rules. A review of 932d20be..af2b2c16 listed all six.

**Decision.** A harness sends what a user sends, and the checker demands the refusal exactly where the manual promises it. After a refusal the harness does what the message says.

| Check | At af2b2c16 | Now |
| --- | --- | --- |
| The Python driver | Removed `mode=remove` from the client's request | Changes no request. A refused call is repeated with a start version or without its load id, at random. Calls that race with an addition have no load id, so they keep their default start. |
| `publish-all`, and query loads | Always named a start with `--allow-removals`, and the harness recorded it in the store | Name none at first. A refused `publish-all` is repeated as above, and a query load with a start that only the command records. |
| The storage simulation | Called `startLoad` first | Calls the load itself. A refused one is repeated with the default start of a load without an id, so the rule on the order of calls still covers every load. |
| `version_expired` of a freeze | Always accepted | Only 10 minutes, on the store's clock, after the replacement of the oldest version that its first call can have read |
| Due marks | Any in the future | Each is 88 to 90.9 days after retained ids of its segment, and ids that expire have one. After that time, a new collector must leave `gc/` empty, as 932d20be demanded, and no expired ids. |
| The four older cases of event time | Counted on both segments, with freezes as exports | Only on the plain segment, which has no freeze |

A refusal is **wrong** if the segment cannot have had an addition, the load cannot drop ids or has a generated id, or the store must know its start.
It is **missing** if an addition was acknowledged before the load's first call, and the segment existed throughout. `StartRefusalChecker` has both rules.
A run must reach a refusal and a committed default start, for Python and for `publish-all`. A tenth segment has a sequence for these four cases.

## Planted errors

| Error | At af2b2c16 | Now |
| --- | --- | --- |
| `StartSelector` never refuses: 12 simulated seeds | Passed | P11, "got a default start version" |
| It refuses without an addition | Passed | "needed a start version, although s0 has had no addition" |
| The collector writes a due mark for every segment | Passed | The mark has no update ids |
| `StartSelector` never refuses: `fault-test --scenario writes` | Not run. It accepted no refusal from a client. | 18 violations of P11, and neither case of a refusal was reached |

`StartRefusalCheckerTest`, `TraceCheckerTest` and `EventTimeCheckerTest` plant errors in traces: each wrong and missing refusal, a freeze that expires 1 ms early
or for a current version, and late loads on only the adopted segment. No stricter check found a bug of the product.

| Rejected | Why |
| --- | --- |
| Send the shipped request, and after a 428 resend it without `mode` | The client's own handling of the refusal would stay untested |
| Always name the start | That is the weakening: the default start decides whether a removal undoes a later addition |
| Record a refusal as a call of its load | The first call binds a load's start version, and a refused one has none |

## Runs of the unchanged product

All had idle priority beside benchmarks.

| Run | Result |
| --- | --- |
| 200 simulated seeds | No violation, with 1,305 refused loads, 49 refused updates and 241 due marks |
| 1,000 more, from 7000, on b07fb211 | No violation |
| `--scenario writes --duration 20s --seed 5201` | Passed, with 21 refusals and 13 committed default starts |
| `--duration 45s --rate 1000 --seed 5202` | 75 refusals and 50 default starts, and no violation of these rules. It took 14 minutes and **failed** P9: two counts timed out after 60 s, and a client could not connect. Starved cores are the likely cause. |

**Not covered.** No query load of those runs met an addition, so that rule has only unit tests. `Publishers` alone, on real processes, was refused and then won with its start.
The fault test no longer sends the request of a 0.6.0 Python client, which gets a default start for any load id.

## Review

An independent model tester compared the rules with `StartSelector`, the Python client and the workloads, by reading them. Each of the six checks is at least as strict as at 932d20be, for the loads that
0.7.0 still accepts. It found no way for `StartRefusalChecker` or `PublishChecker.checkStartRefusal` to report a false violation: an empty addition counts for both the product and the checker,
no fault deletes a start record, and concurrent calls, cancellations and tombstones are exempt. One case is rarer than before. A removal with a load id and a default start that races with a segment's
*first* addition is valid, but no directed sequence of the fault test sends it.
