# `publish-all` published `opted-out.eu` over `opted-out`

Found by an independent model tester.

**Symptom.** A directory held the file `opted-out.eu`, as text with `--format text` or as Parquet. `publish-all` exited
with 0, replaced the segment `opted-out` and gave `opted-out.eu` no version.

**Cause.** `InputFormat.getStem` removed whatever followed the last dot, although segment names may contain dots. The
same method took the `br` of `customers.br.parquet` for the Brotli codec, which Roost cannot even read.

**Fix.** Only a format's extension, a compression extension and a supported Parquet codec are removed. Any other last
suffix is refused before the first load. Keeping the whole name was the alternative, but then `vip.dat` would go to a
new segment `vip.dat` with exit code 0, and `vip` would become stale.

The first version reported `book.xlsx` as an ambiguous name, which `InputFilesTest` caught. The content's signature is
now checked first.

That refused `vip.dat`, which b050df6 loaded, and no option helped. Common extensions of data files are now removed too, and the
message for any other suffix names the new option `--extension`. Words such as `list`, `ids` and `out` are not among them, because
they can end a segment's name.

**Test.** `PublishAllCommandTest.refusesASuffixThatMayBelongToTheSegmentName`, `removesOnlyKnownExtensions` and
`removesADeclaredExtension`.

**Cost.** A file such as `vip.export` needs `--extension export`.
