# An ASCII locale changed non-ASCII load ids

Found by an independent model tester, in 0.6.0.

**Symptom.** Under cron's environment, `roost cancel` confirmed the cancellation of a published load, a repeated removal committed again, and two Cyrillic load ids counted as one.

**Cause.** The JVM decodes arguments with the locale's character set, and replaces other bytes with U+FFFD. The servers decoded invalid UTF-8 in a query in the same way.

**Fix.** `bin/roost` selects `C.UTF-8` if the locale has no printable character beyond ASCII, so a Latin-1 locale is kept. That also fixes notes, column names and paths. If an argument still has U+FFFD, the command exits with 2.
`QueryParameters` decodes strictly, and reads unescaped bytes as UTF-8 too; they used to be Latin-1. Refusing U+FFFD in every load id was rejected, since HTTP must still reach the loads that 0.6.0 stored under such ids.

**Tests.** `MainTest.rejectsInvalidUsageBeforeConnecting`, `QueryParametersTest`, and a publish with `LC_ALL=C` in `.ci/checks/distribution`.
