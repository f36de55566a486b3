# pandas' column name `0` was loaded as an id

Found by an independent model tester.

**Symptom.** With a numeric `--column`, the headers `index,0` and `0,count` added the id 0.

**Cause.** A row counted as pandas' header only if every name was a default.

**Fix.** A first row whose id is `0` needs `--header` or `--no-header`. So does one whose numbers are 0, 1 and so on beside
names, such as `index,0,1`. `1,country` remains data: it cannot be told from `1,Ann`.

**Test.** `TextReaderTest.anUnclearTableFails` and `aSmallNumberInTheFirstRowNeedsNoOption`.

**Cost.** A headerless table that starts with the id 0 needs `--no-header`.
