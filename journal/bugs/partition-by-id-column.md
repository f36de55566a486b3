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

**Other names.** `customer=7/` above a column `age` still loaded the ages. Now a key such as `user`, `customer` or `member` counts like `customer_id`. So does any
other key that differs between the parts and reaches 60, unless it is a date or named like `day`, `region` or `bucket`, or the column is named like an id.
Test: `aNumericPartitionMayBeTheIdColumn`. A single `kunde=7/` above `age` has the same bytes as a store's customers under a key of that name, and still loads.

**Dates were refused.** The rule for unnamed keys refused `20270109/part-0.parquet`, which b050df6 loaded. Paths that end in a date from 2010 to 2039 now load. An export by
ids is still refused if any id is no such date. Test: `anOrdinaryPartitionNeedsNoOption`.

**Found in review.** The first version loaded `101/20270108/part-0.parquet`, and refused `is_member=1` and `mm=01`. Now all numeric directories directly above the part must form
the date, a person's name takes no prefix, and small values are exempt.

**A number above an ISO date.** Every release loaded the wrong column of `101/2027-01-08/part-0.parquet`. That number now follows the rule for an unknown key. Of 220 pyarrow exports with 11
partitionings and 5 column names, two are newly refused: the stores 101 and 102 above dates, with the column `number`. They have the form of the wrong export, and need `--column`.
Tests: `aNumericPartitionMayBeTheIdColumn` and `anOrdinaryPartitionNeedsNoOption`.

**Open until [one rule replaced these](../decisions/inputs-never-choose-a-reading.md).** Each has the form of an ordinary export that loaded.

| Ids in the path | Ordinary export |
| --- | --- |
| Only `101/2027-01-08/`, or only `kunde=7/` | One job's or campaign's directory |
| `kunde=7/` and `kunde=8/`. The first version refused these, and its test now uses `kunde=801`. | `mm=01/` and `mm=02/`, or a flag |
| `101/DE/` and `102/DE/`, likewise above a timestamp | `jobs/101/output/` and `jobs/102/output/` |
| `101/1/2027-01-08/` and `102/1/2027-01-08/` | A job, its attempt and a date |
| Headerless parts directly below `101/` and `102/` | Id lists in numbered directories |

**Measured.** pandas, pyarrow and DuckDB wrote 360 exports with 12 partitionings and 5 column names. Without `--column`, b050df6 loaded all, 11b557a refused 96, and now 48 are
refused, none of them partitioned by date or by a region's name. They have unnamed numeric keys (32) or the key `region_id` (16).
