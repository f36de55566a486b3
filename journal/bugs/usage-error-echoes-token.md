# Usage errors printed a token

Found by an independent model tester, on b050df6.

**Symptom.** `-token X`, `-t X` and `--listen --token=X` printed `X`.

**Cause.** Only unknown options with two dashes were shortened. Every other message of the parser was printed unchanged.

**Fix.** An unknown option is reported by its name alone. A misplaced `--name=value` loses its value, and surplus arguments are not quoted if `--token` was given.
A search for the same mistake found that an invalid `s3://KEY:SECRET@BUCKET` was printed too.

**Test.** `MainTest.omitsAMisplacedToken`.

**Cost.** Those messages say less.
