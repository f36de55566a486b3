# Read-only readers of b050df6 refuse the client of a new reader

An independent model tester upgraded a fleet that may not write `members/` and has no writer, so that `members/store-id` does not
exist. A new reader [binds its clients to the fingerprint](copy-has-same-store-id.md). A reader of b050df6 has no id there, and
refuses every bound client with `store_unavailable`.

This stays open. The old reader accepts only unbound clients, and an unbound client accepts the answers of another store, which
is worse than a refusal during an upgrade. The changelog's upgrade step creates the key first. `tools/known-issues/test_stores.py` shows it.
