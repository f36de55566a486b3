# What final refusals broke, and what a review of the load protocol found

Found by an independent model reviewer, on 71444c86, with real processes. None lost an acknowledged addition.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Python raised `OutcomeUnknownError` for every redelivery of an unsubscribe, also after its segment was created. 0cd6bf2 delivered it. | The first call got a 503 and then a 404. The client kept start version 0 for the unsettled load id, and the writer had made that request's 404 final. | An addition's 404 settles the load if all calls had the same options, so a redelivery reads a new start. | `test_a_redelivered_addition_starts_again_after_its_segment_was_missing` |
| The send recipe never resumed after its freeze had met a missing or empty operand. | `progress` kept the refused load id. | After a failure the recipe cancels the load id, and forgets it unless it has published. | `test_a_send_resumes_after_a_refused_freeze` |
| A cancellation answered `"cancelled": true` for a published removal. | Its id came from `date -Iseconds`. `+` is a space in a query, but not in a path, so another id was cancelled. | An unescaped `+` in that path gets 400. | `cancellationRefusesAnUnescapedPlusSign` |
| A dry run of a cancelled or refused load id succeeded. | Only a publish read the abort records. | `Load.checkGuards` reads them too. | `dryRunOfACancelledLoadConflicts` |

## Options that lost

- **Never record an addition's 404.** That also unblocks the redelivery, but then a stalled copy can commit after the refusal.
- **Send no start version with Python's additions.** A late copy could then pass a deletion and re-creation.
- **Catch only the two refusals in the recipe.** After one unknown outcome the client reports each refusal as unknown, so the send would still be stuck.
- **Decode `+` as a space in the path.** Go's `url.PathEscape` leaves `+` alone and its query encoder does not, so that reading cancels the wrong id for those callers.

A dry run still misses a refusal that is keyed by the request's URI, such as a freeze's missing operand, because `dry_run` changes the URI.

## A wrong guess

Writers record every `version_expired` as a refusal, so a missing current object seemed able to refuse an unsubscribe for good.
It cannot: that case is `corrupt_data`, and the redelivery succeeded once the object was back.

## The fault test

Its new checker excused a Python addition that sent no start version, which that of 0cd6bf2 reported. The client always sends one, so the excuse is removed.

## What held

| Run on two writers | Size | Violations |
| --- | --- | --- |
| Random loads of HTTP, Python and the command line, with late copies, cancellations, policy changes, store faults, SIGSTOP and SIGKILL. A separate checker recomputed each version from the requests. | 3,203 loads, 1,258 versions, 70 faults | 0 |
| A cancellation races the creation of its segment, with late and slow store writes | 90, of which 31 were cancelled | 0 |
| A cancellation races a batch of 20 additions, with the same faults | 168, of which 35 were cancelled | 0 |
