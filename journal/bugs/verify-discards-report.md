# Verify discarded the damage that it had found

An independent model tester made eight objects unreadable in a healthy store. `verify` reported an outage, and omitted a corrupt
segment that it had found. [The circuit breaker](outage-stalls-gc-and-verify.md) opened at eight keys without its probe, and then
replaced the report with the failure. `gc` skipped its later steps for the same reason.

Now only a failed probe opens the circuit. If `verify` has found damage by then, it returns its report, which lists the remaining
segments as not verified. `RetryBudgetTest` covers both.

Such keys [share one retry timeout](outage-stalls-gc-and-verify.md).
