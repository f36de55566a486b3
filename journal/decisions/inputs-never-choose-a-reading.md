# A heuristic may refuse an input, but never chooses its reading

**Problem.** Each review of the input code found another export that loaded the wrong column, and each fix added a rule for that shape:
[partitions](../bugs/partition-by-id-column.md) got a threshold of 60 and a test for varying values, and [quotes](../bugs/escaped-delimiter-shifts-column.md) got four
checks of the first row. Seven such inputs were still listed as known issues. The rules decided that a reading was unlikely, and then discarded it.

## Quotes

Without a header, the first convention fixed the field count, and every convention with another count was then ruled out. `",",7,8` loaded 8, although
`psql -A` writes it for the id 7.

| Option | Outcome |
| --- | --- |
| A fifth check of the first row | Not built. The four existing ones had each been found incomplete. |
| Require `--quoting` for any table with a quote | Not built. It refuses most CSV files. |
| Read the whole table under each convention, and refuse if a valid reading has other ids | Chosen. The true convention is always valid, so exactness no longer depends on the rules that select a row. |

`AlternativeReading` generalizes the second reading that `--quoting backslash` already had, and replaces three of the checks. A generator wrote 200,000 headerless
tables of 1-3 rows for each convention, with quotes, backslashes and numbers in the other columns (`TableReaderTest`, `-Dseed=77 -DcaseCount=5000`):

| Written by | Misread, before | After | Refused, before | After |
| --- | ---: | ---: | ---: | ---: |
| `standard` | 0 | 0 | 7,183 | 6,976 |
| `none` | 111 | 0 | 76,517 | 75,440 |
| `escaped` | 35 | 0 | 129,321 | 129,355 |
| `backslash` | 0 | 0 | 27,676 | 28,662 |

The 35 MySQL tables were not known. I expected more refusals of standard CSV, but there are fewer, because a later row can now rule a convention out.
The one ordinary file that is newly refused has no header, the same number of quoted delimiters before the id in every row, and a number in the column before it.

**Cost,** in ms for a million rows on two busy cores, the best of four reads in each of three alternating runs:

| Rows | Before | After |
| --- | --- | --- |
| Plain, fully quoted, or with quoted commas below a header | 34-60 | 31-57 |
| Spaces after the delimiters | 268-432 | 305-382; 613-624 before plain lines skipped the comparison |
| No header, and exactly one quoted comma in every row | 32-55 | 626-856 |

In the last kind, literal quotes stay valid to the end, so every row takes the general parser. `--quoting standard` avoids that.

## Partitions

A directory is a column, so the rule for several columns applies: the load needs `--column`. Applied to every partition, that refuses `day=7/` above `user_id`, the
commonest layout of all. So a name in the export may settle it, but the size or number of the values may not. pyarrow wrote 200 exports:

| Exports, without `--column` | Before | After |
| --- | ---: | ---: |
| 72 that are partitioned by their ids: loaded another column | 32 | 0 |
| 128 ordinary ones, with 8 keys and 4 column names: refused | 36 | 34 |

Eight ordinary exports are newly refused: `store=7/` or `is_member=0/` above a column `id` or `number`. They have the form of `kunde=7/` above an order's `id`.
Ten with the column `customer_id` now load. 750 resaved variants of six sample files, each read with four `--column` values, gave the same results as before.

Letting a person's column win over any other key went too far. `id=7/` and `cust_id=7/` above `account_id`, which 0cd6bf2 refused, loaded the account ids.
No name tells `player_id` from `campaign_id`, so a key that names an id needs `--column` again, unless the column is `user_id`.

## What remains, as assumptions

Each is two situations with the same bytes, where refusing both would refuse ordinary lists.

| Bytes | Readings |
| --- | --- |
| `1`, `2`, `3` | Three ids, or two and their sum. `--expect-rows` tells them apart. |
| An `s3://` object without a usable checksum | What was uploaded, or that with a changed digit. Two reads exclude only damage in transit. |
| `20270109/`, `day=7/`, or `101/vip.csv` | A date, a day or a job's directory; or ids that all spell dates, a misleading name, or a partitioning tool with its own part names |
