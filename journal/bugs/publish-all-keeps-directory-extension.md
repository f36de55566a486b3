# `publish-all` sent `opted-out.parquet/` to a new segment

Found by an independent model tester, in 0.6.0.

**Symptom.** The command created `opted-out.parquet` with exit code 0, and `opted-out` kept its old ids.

**Cause.** Only files lost their extension, although Spark and DuckDB users name directories in the same way.

**Fix.** `InputFormat.getStem` names both, so the check for duplicates covers both too. A directory keeps an unknown suffix, as in `opted-out.eu/`, since it needs no extension.
A generic one is refused: `promo.text/` used to be the segment `promo.text`, and `vip.parq/` is probably `vip`.

**Tests.** `PublishAllCommandTest.removesTheFormatExtensionOfADirectory` and `refusesADirectoryWithAGenericExtension`.
