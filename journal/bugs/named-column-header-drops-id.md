# `--column user_id --header` discarded an id

Found by an independent model tester.

**Symptom.** A one-column part without a header lost its first id.

**Cause.** A one-column part may lack the named header, and `--header` then consumed its first row.

**Fix.** With `--header`, a part must have the named column.

**Test.** `TextReaderTest.aDeclaredHeaderMustHaveTheNamedColumn`.

**Cost.** An export in which only some parts have the header needs `--column` without `--header`.
