# An export partitioned by its id column loaded another column

Found by an independent model tester.

**Symptom.** With `PARTITION_BY (user_id)`, the order counts in the parts were published as ids, in headerless CSV even with
`--column user_id`.

**Cause.** Partition keys were never treated as columns, so a part's only column was always selected.

**Fix.** `PartitionKeys` refuses a `--column` that names a key which the part lacks. Without `--column`, it refuses a key
below the input that has a name like an id and an id as its value. A column named `user_id` or `uid` still loads beside such
a key, as in an export by `campaign_id`. A key whose name does not suggest an id, such as `customer=7`, cannot be told from
`day=7`.

**Test.** `InputReaderTest.aPartitionKeyMayBeTheIdColumn`.

**Cost.** `customer_id` in an export by `campaign_id` needs `--column`.

**Found later by a model tester.** pyarrow's `write_dataset(partitioning=["user_id"])` writes `101/part-0.parquet`. A part with that
default name directly below a number now needs `--column` too. Other numeric directories are left alone, because they are usually
dates. Test: `InputReaderTest.anUnnamedPartitionKeyMayBeTheIdColumn`.
