# A rebuild on MinIO dropped a name that ends in `__XLDIR__`

An independent model tester published `vip__XLDIR__` on MinIO. After `rebuild-catalog`, checks got `segment_not_found`.
MinIO encodes directory objects with that suffix: it lists the pointer as `pointers/vip/`, and omits the keys below such a component.
The tester also saw SeaweedFS omit the keys below a name that ends in `.versions`.

A first publish now refuses both suffixes, on every store, since a bucket can move. For a segment that exists, listings read a
non-empty object whose key ends in a slash as the suffixed name. Refusing the suffixes in the syntax of names would have made
existing segments unreadable, and escaping them in keys would have needed a migration.

`ReservedSuffixesTest` shows both parts. The cost is the two suffixes. On those two stores, the old versions of such an existing
segment are still never collected, and a repair cannot list its objects.
