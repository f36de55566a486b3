# Recomputation stopped at the gap of a restore

Of 28 repairs on real processes, one refused a version that it could have computed, and offered `--object`, which loses the later additions.
The store had been restored, and the segment had lost both its pointer and its objects.

Without a pointer, the gaps are inferred from the numbers that have records. The first number of a gap has a record too, so the inferred gap
started one number late, and the chain of parents ended at a record without ids. The recomputation now leaves that record out, for one more read per gap.
The gaps in `settings/NAME` would also do, but that key can be lost with the pointer.
