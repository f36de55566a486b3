# What an input reader may assume

A skipped row in an opt-out list sends mail to someone who declined it. So the readers accept differences of
formatting and refuse anything that needs a guess.

| Question | Decision | Rejected alternative |
| --- | --- | --- |
| Is a non-numeric first line a header? | With one column, if it looks like a name (not `NULL`, `unknown`, `O12`) and the input's first part has the same one. With several, only if it is named, declared or like `user_id`. | Accepting any row of words dropped the data row `unknown,DE` |
| `0` or `0,1,2` as the first row of a CSV | Refused without `--header` or `--no-header` | Reading it as data added id 0 or 1 to a pandas export |
| `7.0`, `1.10e+01` | Accepted if every digit down to the units is written. `1.23E+09` may be rounded and `1.000` may be 1000. | f3adcc0 refused them all, and with them ordinary pandas and NumPy exports |
| A column beside a pandas index | Selected only if its name denotes an id and the index is 0, 1, 2 and so on | The name alone, which [loaded counts](#guesses-that-loaded-wrong-ids) |
| Table directories | Refused, also from a partition or file inside | Replaying four kinds of transaction log, with deletion vectors |
| A list of files in `_SUCCESS` | Must equal the parts, unless it has 100 names | Hadoop truncates the list at 100 (`SUCCESS_MARKER_FILE_LIMIT`), so equality would refuse every large export |
| `curl -d` | Form data without a line break is refused | Refusing the content type: `curl --data-binary` sends it too |
| A damaged later gzip member | Commons Compress, tested with every truncation of two members | The JDK's stream stops silently |
| A part replaced during ranged reads | Its ETag, or its size and modification time, is compared afterwards | One GET per part cannot resume and cannot serve Parquet |
| Only `ROOST_TOKEN` is set for a writer | The writer refuses to start, as the first version (0f13979) did | Using it with a warning kept the shared-flag convention, but let every client publish and override policies. Ignoring it would leave a loopback writer open. |

102 generated variants of three samples (encodings, delimiters, title and total rows, number formats) went through
the writer's dry run: 84 loaded exactly, 18 were refused with the cause, and none was misread. The first attempt
"passed" all 102 only because it sent POST, and every variant got the same error as the original.

`InputFuzzTest` compares the word-at-a-time line parser with a regular expression. 59,539 runs in 61 s found nothing.
It does not cover Parquet, whose decoding is Hardwood's.

The HTTP tests found one bug: after a client shut down its output, a further read closed the Netty channel and lost
the response.

## Quoting

PostgreSQL's text format does not quote. With `"stop` in one note and `27"` in a later one, f3adcc0 read the rows
between them as one field and lost their ids. It refused Spark's `\"`.

Choosing one convention from a sample of the file was rejected, because the first quote may be in the last row and a
stream cannot be read twice. So each unusual row is split under every convention, and accepted if the valid readings
agree on the id and none joins lines that are rows by themselves. FastCSV has no backslash escapes and cannot read
the same bytes again, so `RowBuffer` replaced it, and with it a sentinel line that detected unclosed quotes.

`TableReaderTest` writes tables of four rows whose other fields are random quotes, backslashes, commas, line breaks
and digits. It disproved two guesses:

- That three conventions suffice. MySQL's default has escapes but literal quotes, and no option could load it.
- That a row which is valid RFC 4180 on one line can skip the comparison. `33,a\,\` followed by `7,\\a\,` is one
  MySQL row, and the fast scanner added the id 7. It now stops at a backslash before a quote or a line break.

With `-DcaseCount=20000`, no table is misread and all load with their convention declared. Without the option, 510
`standard`, 1,744 `backslash`, 2,235 `none` and 5,458 `escaped` tables are refused.

A second set of 162 generated variants of four samples found one misread: a `Total` row with the sum of the id
column. `ColumnTotal` now refuses it. The label alone is not enough, since `total` may be a value.

## Cost

Seconds for `publish --dry-run`, alternating, on three cores of a busy machine, without a start-up cache. Both sides
use f3adcc0's jars, and differ only in the `input` package.

| Input | f3adcc0 | Now |
| --- | --- | --- |
| Text, 100 million ids | 4.41, 4.43, 3.71 | 4.53, 4.35, 3.69 |
| CSV, 30 million rows of 3 columns | 5.12, 4.60, 4.97 | 5.42, 4.63, 4.95 |
| Parquet, 100 million ids | 5.87, 5.25, 5.70 | 4.83, 6.67, 4.99 |
| CSV, 5 million rows, each with a two-line field | 3.49, 3.69, 3.02 | 4.61, 4.67, 4.95 |
| `publish-all`, 2,000 files of one id | 6.49, 7.54, 8.11 | 7.89, 7.62, 8.13 |

The multi-line file first took 19 s, because every field was decoded under every convention. Three changes, measured
only together, gave the figure above: decoding fields on demand, searching bytes in a tight loop, and skipping the
conventions with escapes in a row without a backslash.

## Guesses that loaded wrong ids

b4ced8b loaded twelve sample exports wrongly with exit 0. `TableReaderTest` could not find them, because it writes only
undamaged tables.

| Input | The wrong guess | Now |
| --- | --- | --- |
| `"Reed, Bo",90210,22` below four names | Any convention that gives the right number of fields is right. `none` did, and found the zip code. | The first convention that splits the row must not contradict the id. |
| `22,"first line` and a line break at the end | An unclosed quote is literal, unless the last line is incomplete | Deleted: it needs `--quoting none` anywhere. |
| `11` and `22` above `user_id,name` | A line with another number of fields is a title | Deleted: an id in any field, under any delimiter, needs `--skip-lines`. |
| `,user_id` from `value_counts()` | A column named like an id holds the ids, whatever the index holds | Every index value must equal its row's index. In Parquet, a stored index always needs `--column`. |
| Parquet with a range index of 1001, 1002, ... | A file with one column has no other | A named or non-default range in the `pandas` metadata needs `--column`. |
| The header `0`, repeated | A row that parses as an id is no header | Refused, also in the two fast parsers |
| Two manifests, an empty list, a short part, `_metadata` | The union of the listed names suffices, and an empty list is none | Each manifest must match by itself, with lengths. `publish-all` keeps the union for its root. |

Inputs of the same kinds that are now refused too: a truncated JSON manifest, which was ignored; a missing part of a
Databricks commit; and two Athena results in one directory. The Databricks, Athena, Hadoop and Redshift samples are
imitations, not those programs' output. Hardwood drops `file_path`, so `ParquetSummary` walks the Thrift footer.

Alternatives:

- Deleting the pandas rule altogether would refuse every plain `to_csv()`, although with an index of 0, 1, 2 the other
  reading needs ids that are exactly the row indexes. R's row names start at 1, as serial ids do, so they need `--column`.
- Requiring the first split to find the same id refused Spark's `"a\",b",1`, which RFC 4180 splits into three fields.
  So in a row with too many fields, only another id contradicts.

| Refused without `--quoting`, of 20,000 random tables | `standard` | `backslash` | `none` | `escaped` |
| --- | ---: | ---: | ---: | ---: |
| b4ced8b | 510 | 1,744 | 2,235 | 5,458 |
| The first split must find the same id | 510 | 4,476 | 11,320 | 16,660 |
| Chosen | 510 | 3,998 | 11,262 | 15,782 |

None is misread, and all load with the option. A fifth or a seventh of these tables' text is quotes, and a field such as
`"a` is identical to a truncated one. So the test's limit on refusals went from 50% to 85% for the last two conventions,
and to 25% for the first two.

Of 168 generated variants of five samples, 134 gave the expected ids, 34 were refused, and none was misread.

CPU seconds of `InputReader.readPath`, the lower of two calls in a process, alternating on five cores of a busy machine.
Both sides use b4ced8b's jars, and differ only in the `input` package.

| Input | b4ced8b | Now |
| --- | --- | --- |
| Text, 100 million ids | 4.64, 5.54, 5.77, 5.51 | 5.22, 5.34, 5.43, 5.45 |
| CSV, 30 million rows of 3 columns | 2.58, 2.81, 2.89, 2.94 | 2.52, 3.24, 2.96, 3.44 |
| The same, 8 more pairs | 2.37 to 3.11, median 2.88 | 2.33 to 3.23, median 2.79 |
| Parquet, 100 million ids | 7.42, 7.52, 8.15, 7.26 | 7.54, 7.63, 7.45, 7.30 |
| CSV, 5 million rows with Spark's escapes | 3.30, 1.94, 2.60, 3.70 | 3.02, 3.25, 2.89, 2.74 |
| CSV, 5 million rows with a pandas index, without `--column` | 0.51, 0.51, 0.55, 0.70 | 0.73, 0.65, 0.73, 0.72 |

Only the last row differs by more than the noise: it now parses two numbers a row. Checking the index outside
`PlainRowScanner` was slower, at 2.4 to 2.8 s for a whole dry run against 1.8 to 2.4 s (b4ced8b: 1.8 to 2.0 s).
Whole dry runs of the Spark file were equal in one series (5.3 to 5.6 s before, 4.9 to 5.7 s after) and not in another
(3.9 to 4.4 s, 5.1 to 5.9 s), which is why the table uses CPU time.

## A deadlock in `publish-all`

One run of `.ci/checks/input-files` on three cores hung. A load with a single part decoded it on its own virtual
thread. Three such threads waited in or for zstd's class initializers, which pins their carriers. The thread that
was loading the native library waited for a jar's monitor, as did virtual threads that no carrier could run.
Parts are now always read on platform threads. A new thread per part cost about 0.9 s of system time per 2,000 files,
and a pool about 0.4 s.

## Exact rules in 0.6.0

The details behind docs/inputs.md. 0.7.0 changed those on [Spark's parts](../bugs/partial-export-loads.md), [field counts](../bugs/parts-with-other-field-counts-load.md),
[tabs](../bugs/text-tab-after-first-line.md), [totals](../bugs/total-loads-as-id.md) and [`publish-all`'s directories](../bugs/publish-all-keeps-directory-extension.md).

| Extension | Content |
| --- | --- |
| `.txt` | One id per line, or tab-separated columns. A tab around a single id is padding, unless `--column` is given and the first line has a tab. The default for pipes and `-`. |
| `.csv`, `.tsv` | One column, or several with `--column`. CSV may use a comma, semicolon, tab, `\|` or Hive's `\x01`, or start with Excel's `sep=;`. |
| `.parquet` | A column of integers, strings of digits, or whole numbers as DECIMAL, DOUBLE or FLOAT (below 2^24). Uncompressed, snappy, gzip, zstd or LZ4; not Brotli. A file is also recognised without the extension. |
| `.roaring` | One 32-bit portable Roaring bitmap |
| Any of these plus `.gz` or `.zst` | Concatenated members are read, but concatenated Parquet or Roaring files are refused. Compression is also detected without the extension. |

### Values

Text is UTF-8, or UTF-16 with a byte order mark. CR or CRLF, double quotes, spaces, leading zeros and a spreadsheet's
empty columns change nothing. Blank rows are skipped. `11.0`, `1.10e+01` and `="11"` are the id 11. These fail the load:

- A negative, oversized, fractional, null or empty id.
- An exponent that omits digits, such as `1.23E+09` or `1e+05`, since the id may have been rounded.
- A separator, including `1.000`, which may be 1 or 1000.
- A comment below the header, or a row with too few or too many fields.
- A row with a field that starts with `Total`, `Sum` or `Count`, whose id is the sum or number of the ids above it. If the
  row is data, pass `--no-totals`. It loads without that if it repeats the previous id, or lies within consecutive ids. A
  name such as `Total Wine` also loads above other data rows, if it is in the first two rows or follows the preceding id.
- These rows of a table with several columns, unless you pass `--no-totals`. Rows such as `Average` or `Max` directly above them are left out of the comparison.
  - With any label, the sum of three or more ids above it, if that is at least 1,000.
  - With any label, a final count of three or more ids, if it is under a tenth of each.
  - A final `Average`, `Avg` or `Mean` whose id is the rounded mean.
- In a CSV or TSV with one column, a final id that is such a sum, unless you pass `--no-totals`. A job's parts, such as `part-00000.csv`, are not checked.
- A single row with an id in every field (`11,22,33`), unless `--no-header` confirms that it is a table.

### Headers

Naming the column is the safest choice. `--column user_id` finds the header below up to 50 title lines, and with it
the delimiter. A line above the header that has an id in any field, even `Exported January 8, 2027`, needs
`--skip-lines`. A one-column part may lack the header, unless `--header` declares it. Without a name:

| First row | Read as |
| --- | --- |
| Has a name such as `id`, `user_id` or `CustomerId` in the id column | A header |
| Is any other single word in a CSV or TSV, except a placeholder such as `NULL` or `unknown`, or an id after a damaged byte order mark | A header |
| Has `0` in the id column, or is like `0,1,2` or `index,0,1`, since pandas numbers unnamed columns | Refused without `--header` or `--no-header`. In text, a first line `0` is an id. |
| Has another word in the id column, or is a single word in text | Refused without `--header` |

Every part may have the header, and concatenated files may repeat a header that is named, declared or like `user_id`.
Parts whose headers or Parquet columns have different names are refused. So is a row that equals a numeric header such
as `0`. If that row is an id, pass `--no-header --skip-lines 1`.

### Data frames

A data frame's index may hold the ids, as after `set_index` or `value_counts`. So only pandas' default index, unnamed and
0, 1, 2 and so on, is ignored: in CSV before a column with a name such as `user_id`, and in Parquet's metadata. With any
other index, such as a filtered frame's or R's row names, or with over 256 KiB of pandas metadata, pass `--column`.

To load the index itself from CSV, pass `--column 1 --header`. For Parquet, call `reset_index()` before the export.

### Quoting

| `--quoting` | Convention | Written by |
| --- | --- | --- |
| `standard` | RFC 4180: `"a ""b"", c"` | Most programs |
| `backslash` | `"a \"b\", c"`. Outside quotes, a backslash is an ordinary character. | Spark; MySQL with `ENCLOSED BY` |
| `none` | Quotes and backslashes are ordinary characters | `psql -A`; also reads PostgreSQL's text format |
| `escaped` | `a "b"\, c`, and a backslash before a line break. A lone CR below the first row is data if that row ends in LF. | MySQL's `INTO OUTFILE` |

Without the option, a table that any of these wrote loads exactly or is refused. It is refused if:

- Two conventions fit a row or the whole table, and find different ids. So `--column 3` needs the option if every row is like `"Doe, J",42,7`.
- A row has the right number of fields only under a convention that shifts its id column.
- A field includes a line that looks like a row.
- There is no header, and a line break in the first row could be part of a MySQL field. For a lone CR, `escaped` fails too: export with a header row.
- A field starts with a quote that is never closed, as in a truncated file.

With `backslash`, the load fails if a part's rows are all valid, but have other ids, when a backslash outside quotes is an escape. `C:\,11,7` is such a part.
Pass `escaped` for a MySQL export. For Spark's, export with `quoteAll`, or pass `standard` if no field contains a quote.

### Directories and prefixes

These are read recursively and in parallel. Names that start with `.` or `_` or end in `.crc` or `.csv.metadata`
are skipped. A partition such as `_day=1` is read. The load fails on:

| Finding | What to do |
| --- | --- |
| A Delta, Hudi, Iceberg or Spark streaming table at any depth, or a partition or file of one. Its files include deleted rows. | Query the table, and export the ids to a separate directory |
| A staging directory such as `_temporary`, without a `_SUCCESS` written after the parts, also above a partition | Wait for the job, or export again |
| A part that a Databricks commit removed, that one added but is missing, or whose transaction is unfinished | Export to an empty directory |
| Parts that differ from the list in any Hadoop `_SUCCESS`, Parquet `_metadata`, Redshift `manifest` or Athena `-manifest.csv`, or other parts beside an Athena result that has a `.csv.metadata` | Export to an empty directory, or pass each part as an INPUT |
| A part whose length differs from its Redshift manifest's, or a truncated JSON or Parquet manifest | Copy or export it again |
| A part that differs from Hadoop's `.NAME.crc` beside it, or such a file without its part | Copy or export it again. If you changed the part, delete the `.crc` file. |
| A partition that could hold the ids | Pass `--column`, or export without partitioning by the ids |
| A part of unknown format | Pass `--format` |
| A part that changes while it is read | Load again |

A partition is also compared with a `_SUCCESS`, `_metadata` or `manifest` above it that lists any of its parts.
Finding a table or a manifest above an `s3://` input needs permission to list the table's prefix.

### Partitions

A directory `key=value` is a column of the parts below it, and so is any directory above pyarrow's `part-0.parquet` or `part-0.csv`. In an INPUT's own
path, that applies from a wildcard on, and to the partitions that end the path. If such a value is an id, the load needs `--column`, unless a name settles it:

| Name | Example |
| --- | --- |
| The parts' column is `user_id` or `uid`, and the key is not | `account_id=7/` above `user_id` |
| The parts' column names a person, and the key names neither a person nor an id | `store=7/` above `customer_id` |
| The key names a time, a region or a shard, or the value is a date from 2010 to 2039 | `day=7/`, `bucket=3/`, `20270109/`, `2027/1/9/` |

### Checksums

Roost verifies the checksums of gzip, zstd, Parquet pages and Hadoop. It downloads every `s3://` part in full, Parquet too, and
compares it with the store's CRC-64/NVME, CRC-32, CRC-32C, SHA-256, SHA-1 or MD5 ETag. The checksum of a multipart upload may take
one HEAD for each uploaded part.

An object has no usable checksum if it was uploaded without one under SSE-KMS or SSE-C, or in parts to a store that ignores
`partNumber`. It is read twice instead, which detects damage in transit, but not the same wrong bytes in both responses.
The random ETags of `minio --no-compat` look like those of damaged objects, so upload inputs to it with a checksum.

### `publish-all`

`publish-all DIRECTORY` publishes each file as the segment named by its stem (`vip.csv.gz` and `vip.snappy.parquet`
are `vip`), and each subdirectory of parts as the segment of that name. It validates all names and formats first.
It also removes `.dat`, `.text`, `.tab`, `.psv`, `.lst`, `.bin`, `.pq`, `.pqt`, `.parq`, `.rbm` and any suffix in `--extension`, and
refuses another last suffix, since `opted-out.eu` could name two segments. DIRECTORY must be local.
An invalid file or subdirectory fails only its own segment and the exit code; a store failure or an unknown outcome stops further loads.
With `--load-id`, a second run publishes only what is missing, and conflicts where another load came between the runs. `--add` adds each input to its segment, which must exist.
`--allow-removals NAME,...` applies to the named segments, and to all if it names none.
