# An export that was dated as the manual said removed a late unsubscribe

Found by an independent model tester, on 932d20be.

**Symptom.** A person unsubscribed a minute before a snapshot began, and the event reached the warehouse five minutes later. The export lacked the id, and removed it.

**Cause.** The manual said to date an export by the start of its snapshot. A snapshot has every event only up to its start minus the source's greatest delivery delay. The code followed its rule.

**Fix.** The manual, `--help` and the OpenAPI description prescribe that watermark. The example also has `--expect-rows`, because `--allow-removals` had left a truncated file unguarded.

**Rejected.** Subtracting a fixed margin in the publisher: only the caller knows its delay, and every stated time would change its meaning.
`--max-removed-share` in the example: on a small list it refuses ordinary removal events.

**Test.** `PublishCommandTest.anExportThatIsDatedAsDocumentedKeepsAnEventInTransit` takes its times and options from the page.

**Cost.** An id that left the source without an event, after the watermark, counts as removed at the watermark.
