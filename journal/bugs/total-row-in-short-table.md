# An empty report's `Total,0` was published as the id 0

Found by an independent model tester.

**Symptom.** `Total,0` replaced a segment with {0}. `Count,1` below one row, and `Count,500` below the ids 0-499, were also
loaded.

**Cause.** The check exempted the first two rows and an id that follows its predecessor, because in the sequence 0, 1, 2
every id equals the number of rows above it.

**Fix.** The exemption now holds only if the next row continues the sequence. Deleting it would refuse any table numbered
from 0 with a customer such as `Total Wine`.

**Test.** `TextReaderTest.anUnclearTableFails` and `aNameLikeATotalLoadsWithinConsecutiveIds`.

**Cost.** A table whose ids are exactly 0, 1, 2 and so on takes the slower row parser. That was not measured.
