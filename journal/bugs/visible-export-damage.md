# A cut or missing part loaded although Hadoop's `.crc` file showed it

Known from the project's own earlier notes.

**Symptom.** A truncated part loaded 20 in place of 2002, and a directory with a `.crc` file but not its part loaded the
other parts.

**Cause.** The listing skipped checksum files, and nothing read them.

**Fix.** `ChecksummedPart` verifies the length and every chunk that is read, for streams and for Parquet's ranges, and also
for a part that is passed by itself. A checksum file without its part fails the directory. Gaps in part numbers, a missing
`_SUCCESS` and parts of two jobs still load, since valid exports look the same.

**Test.** `InputIntegrityTest.aPartMustMatchItsHadoopChecksums`. 1,889 Parquet parts of Spark 4.1.2 also loaded with their
own checksum files.

**Cost.** After editing, renaming or removing a part, its `.crc` file must be deleted.
