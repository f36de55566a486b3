# The chart accepted wrong values, and rendered invalid objects (partly fixed)

The project's earlier notes recorded these from reading. The fixes in the table were only rendered.

| Symptom and cause | Fix |
| --- | --- |
| Without a schema, misspelt values were ignored, and any memory limit passed | `values.schema.json`, and a check of the minimum |
| A zone in upper case went into an object's name | The name has it in lower case |
| `ROOST_JAVA_OPTS` in `env` appeared twice | It is appended to the chart's own options |
| The JDK's security file overrode the negative DNS TTL | `Main` copies the system property to the security property |

With a storage class, a changed `disk.limit` changed `volumeClaimTemplates`, which is immutable. The chart now keeps the existing size with
`lookup`, and [`ReaderRollout`](chart-scheduling.md) expands the claims. `deploy/test/check_upgrade.py` shows that on a real API server.
`helm template` cannot look anything up, so its output is still rejected after such a change.
`check_disk_limit_change_expected_failure` shows that the rendered templates differ.

**Tests.** `check_unusual_values` in `deploy/test/check_chart.py`, and `NegativeDnsTtlTest`.

**Cost.** A values file with unknown keys is refused.
