# What an input reader may assume

A skipped row in an opt-out list sends mail to someone who declined it. So the readers accept differences of
formatting and refuse anything that needs a guess.

| Question | Decision | Rejected alternative |
| --- | --- | --- |
| Is a non-numeric first line a header? | With one column, if it looks like a name (not `NULL`, `unknown`, `O12`) and the input's first part has the same one. With several, only if it is named, declared or like `user_id`. | Accepting any row of words dropped the data row `unknown,DE` |
| `0` or `0,1,2` as the first row of a CSV | Refused without `--header` or `--no-header` | Reading it as data added id 0 or 1 to a pandas export |
| `7.0`, `1.10e+01` | Accepted if every digit down to the units is written. `1.23E+09` may be rounded and `1.000` may be 1000. | f3adcc0 refused them all, and with them ordinary pandas and NumPy exports |
| A column beside a pandas index | Selected only if its name denotes an id | Always selecting it would load the scores of `,score`, where the ids are the index |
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

## A deadlock in `publish-all`

One run of `.ci/checks/input-files` on three cores hung. A load with a single part decoded it on its own virtual
thread. Three such threads waited in or for zstd's class initializers, which pins their carriers. The thread that
was loading the native library waited for a jar's monitor, as did virtual threads that no carrier could run.
Parts are now always read on platform threads. A new thread per part cost about 0.9 s of system time per 2,000 files,
and a pool about 0.4 s.
