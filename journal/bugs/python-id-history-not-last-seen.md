# A Python client read an older version than `get_id_history` had shown it

**Found by** an independent model tester, on 0.6.0. The history showed an addition, and the next `contains` returned `False` from a reader that had not polled.

**Cause.** That call recorded no version. Neither did `freeze_query` for its operands, because the response did not name them.

**Fix.** The newest entry's version becomes a last-seen version. An `unknown` entry is skipped: it may be a lost version, which would fail every later query.
A freeze's response now has `versions`. Neither source has tags, so these minimums are bare numbers.

My first change of the API description added `versions` to the schema of all loads, which failed the writer's OpenAPI test for one commit. A freeze now has its own schema.

**Tests.** `test_an_id_history_sets_the_last_seen_version`, `test_a_freeze_records_the_versions_that_it_has_read`. **Cost.** One more field in a freeze's response.
