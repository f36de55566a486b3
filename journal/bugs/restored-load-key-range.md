# A restored `keyed-versions` claimed keys that the backup lacked

The project's own notes had it as a lead. A copy in key order reads `additions/` before `combined/keyed-versions`. After its restore, publishers dropped the
index block of those versions after 25 hours, so a redelivered addition put a removed id back.

## Cause and fix

The range was [taken for proof](combined-load-ids-expired.md) as soon as it was written. A block now expires only when `audited-versions` covers it. Collections extend that range
at least 12 hours later, in a second pass that reads each key and writes missing ones. A backup that takes less than 12 hours therefore has every key that it claims,
and the restored store audits the rest.

Detecting a copy by modification times was rejected, since a copy of the store's files keeps them. Checking the keys in `verify` would read every one, [26 million for each day](repair-reads-every-load-key.md) at 300 additions a second.

## Test

`UpdateBatchTest.aBackupThatLacksTheLatestLoadKeysForgetsNoLoadId`.

## Cost

One more GET for each combined addition and each version of its segment. A collection spends up to 2 more minutes on them.
