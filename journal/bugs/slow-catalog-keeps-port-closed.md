# `/healthz` was closed during a slow download of the catalog

**Found** as a lead by an independent model tester, in unreleased code. With a 53 MB snapshot behind a proxy of 1 MB/s, `/healthz` first answered after 59 s.
At under half of that rate the chart's startup probe, which allows 120 s, would end every start. I did not run that under Kubernetes.

**Cause.** [The port waited for the catalog](../decisions/restart-under-load.md) without a limit, although that wait only saves the CPU time of refusals.

**Fix.** The wait ends after 5 s. In the same run `/healthz` answered after 7.7 s, and both builds were ready after 64 s. Until it has the catalog, the reader refuses queries with a retry hint, as 0.6.0 did.
A longer startup probe would have helped only users of the chart, and only up to its new limit.

**Cost.** Under load, a catalog that takes over 5 s competes with refusals.

**Test.** `AddressReuseTest.readerPassesItsHealthProbeDuringALongDownloadOfTheCatalog`, which fails without the fix.
