# What an input reader may assume

A skipped row in an opt-out list sends mail to someone who declined it. So the readers accept differences of
formatting and refuse anything that needs a guess.

| Question | Decision | Rejected alternative |
| --- | --- | --- |
| Is a non-numeric first line a header? | Only in CSV and TSV, only if it looks like a name (not `NULL`, `NaN`, `-1`, `O12`), and only if the input's first part has the same one | Skipping any unparsable first line hides a bad row in every part |
| `7.0`, `1.23E+09` | Refused | Both indicate a floating-point column, and the second is already rounded |
| An unclosed quote in another column | A random sentinel line is appended and must come back as its own record | Trusting the parser's end of input, where later rows can become one field |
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
