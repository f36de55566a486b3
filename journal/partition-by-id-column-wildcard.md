# A wildcard bypassed the check of partition keys

Found by an independent model tester.

**Symptom.** For an export partitioned by `user_id`, `roost publish NAME export/*` published another column's values.

**Cause.** `PartitionKeys` exempted every key in an input's own path.

**Fix.** Such a key is exempt only if it has one value among all parts of the read. A wildcard that matches one partition
cannot be told from the selection of that partition.

**Test.** `InputReaderTest.aPartitionKeyThatDiffersBetweenInputsMayBeTheIdColumn`.

**Cost.** A union of partitions such as `campaign_id=1` and `campaign_id=2` needs `--column`, unless its column is `user_id`
or `uid`.
