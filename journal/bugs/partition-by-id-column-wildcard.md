# A wildcard bypassed the check of partition keys

Found by an independent model tester.

**Symptom.** For an export partitioned by `user_id`, `roost publish NAME export/*` published another column's values.

**Cause.** `PartitionKeys` exempted every key in an input's own path.

**Fix.** A key in the partition directories directly above a part counts wherever the input's path ends, as does one that differs
between inputs. The message names the `--column` that loads the part. The first attempt exempted a key with one value, so a
wildcard that matched a single partition still loaded the wrong column.

**What no design can detect.** `kunde=7/` above a column `age` has the form of `tag=7/` above a column `nummer`. Only the
names' meaning differs, so [only common names are known](partition-by-id-column.md). `tools/known-issues/test_inputs.py` shows it.

**Tests.** `InputReaderTest.aPartitionKeyMayBeTheIdColumn`, `aPartitionKeyThatDiffersBetweenInputsMayBeTheIdColumn` and
`aKeyAboveAnOrdinaryDirectoryIsNoPartition`.

**Cost.** A partition such as `campaign_id=1` needs `--column`, unless its column is `user_id` or `uid`.
