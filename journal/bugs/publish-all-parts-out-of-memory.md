# `publish-all` of 400 directories ran out of memory

Found by an independent model tester.

**Symptom.** 400 directories of 8 parts peaked at 5,608 MiB, and larger parts ended in `OutOfMemoryError`.

**Cause.** Each of 384 loads opened 8 parts, and each part allocated about 2 MB and a thread before it asked the budget for
memory.

**Fix.** A read first reserves the buffers of the parts that it may open at once, by their lengths, so it waits without
threads or buffers. Small parts reserve almost nothing. These are single runs of 400 directories with 8 parts each, on 4
cores:

| Part | Peak resident MiB |
| --- | ---: |
| 200,000 sequential ids, text | 2,023 |
| 500,000 random ids, text, dry run | 1,907 |
| 200,000 sequential ids, Parquet, dry run | 2,460 |

**Test.** `InputMemoryTest.theBuffersOfOpenPartsAreReserved` and `smallPartsNeedLittleMemory`.

**Cost.** Fewer loads of medium size run at once. The effect on throughput was not measured.
