# Pending history reads retained whole pointers

**Found by** an independent model tester. One check of 256 pinned segments, whose pointers had 480 KB of notes each,
made a 512 MiB reader exit while the store throttled `history/`.

**Cause.** Pointer and history reads were bounded by count. Each held its decoded pointer until its last request ended,
and 64 connections could receive 1.5 MiB each.

**Fix.** The resolver reads through `CompactMetadataStore`. A body of 16 KiB or more reserves its `Content-Length` from
4 MiB before it is received. Its notes, which no query needs, are removed before the reservation ends. A limit on
concurrent reads was rejected, because a few lost responses would then block all small pointers.

**A regression.** The first version also removed `roost.links`, without which the verifier lists all retained versions. An
independent model tester measured checks of up to 16.2 s. That note now stays.

**Test.** `CompactMetadataStoreTest`.

**Cost.** Each record is decoded twice. A large pointer can wait for others, and its query gets `store_unavailable` if
that outlasts the request's timeout and retries.
