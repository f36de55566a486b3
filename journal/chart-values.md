# The chart accepted wrong values, and rendered invalid objects (partly fixed)

The project's earlier notes recorded these from reading. The fixes in the table were only rendered.

| Symptom and cause | Fix |
| --- | --- |
| Without a schema, misspelt values were ignored, and any memory limit passed | `values.schema.json`, and a check of the minimum |
| A zone in upper case went into an object's name | The name has it in lower case |
| `ROOST_JAVA_OPTS` in `env` appeared twice | It is appended to the chart's own options |
| The JDK's security file overrode the negative DNS TTL | `Main` copies the system property to the security property |

**Open.** With a storage class, a changed `disk.limit` changes `volumeClaimTemplates`, which is immutable. 29a51d3 kept the existing size with `lookup`, and
its controller expanded the claims. That worked on a real API server, but was [reverted with the controller](chart-scheduling.md).

**Tests.** `check_unusual_values` in `deploy/test/check_chart.py`, and `NegativeDnsTtlTest`.

**Cost.** A values file with unknown keys is refused.
