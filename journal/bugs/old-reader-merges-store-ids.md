# A reader of b050df6 gave a copy the original's store id

An independent model tester ran a reader of b050df6 beside a new one on [a copy of the bucket](copy-has-same-store-id.md). A client
of the original then got the copy's answer. The old reader takes fingerprints for nonces, so it concatenated both stores' sets. The
new one found its own fingerprint in the result, and adopted every nonce.

The concatenation keeps the order, so a server now ignores a nonce whose next fingerprint is another store's. It leaves the key
unchanged, because the old server would restore it. `StoreCopyTest.idsThatAnOlderServerMergesIntoACopyAreIgnored` covers this.

The old reader itself still accepts the original's clients. A nonce that an old server had appended after the original's
fingerprint, following a loss of the key, is still taken for the copy's.
