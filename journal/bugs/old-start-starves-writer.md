# An old update starved its writer

Found by an independent model tester, on b050df6.

**Symptom.** Two writers streamed additions to one list. One also got a removal whose start version was 400 versions old, or the end of
a slow upload. That writer acknowledged nothing for 190 s, and then failed 967 of 997 additions with `overloaded`.

**Cause.** Every attempt read all records since the update's start while it held the ticket. That outlasted the ticket's timeout, so
the other writer committed first, and the next attempt had more to read. A rollback from a small to a large version lost in the same way,
because the timeout came from the base's size and no loss lengthened it.

**Fix.**

- A removal remembers the version up to which it has no conflict, so it reads each version once.
- A load id's look-up advances with each attempt. If it is 128 versions behind, it uses the index instead of the records, and a generated
  load id needs no look-up (`LookupRefresher`).
- A process whose last two leases both outlasted their timeout without a commit writes an extension of twice the shorter one, up to 50 s.
  A waiter reads it before it goes ahead.

**Rejected.** A longer timeout in the ticket itself reaches only the next waiter, so a third process would still overtake. Copying it from ticket to
ticket would keep it long for as long as the segment is contended. Extending after one loss would let a single lost response stall the other writer.

**Tests.** `UpdateStarvationTest`.

**Cost.** One GET when a ticket times out, and a new advisory key. A slow load uploads three times before it wins. A writer of b050df6 ignores extensions.
The cap of 50 s was [a bug of its own](slow-load-starves.md).
