# A rebuild on MinIO dropped a name that ends in `__XLDIR__`

An independent model tester published `vip__XLDIR__` on MinIO. After `rebuild-catalog`, checks got `segment_not_found`.
MinIO encodes directory objects with that suffix: it lists the pointer as `pointers/vip/`, and omits the keys below such a component.
The tester also saw SeaweedFS omit the keys below a name that ends in `.versions`.

A first publish now refuses both suffixes, on every store, since a bucket can move. For a segment that exists, listings read a
non-empty object whose key ends in a slash as the suffixed name. Refusing the suffixes in the syntax of names would have made
existing segments unreadable, and escaping them in keys would have needed a migration.

The old versions of such an existing segment were then still never collected. A real MinIO does list the keys if the prefix includes the whole component, as
a repair's prefixes always did. Collections now list those segments that way too, with two more requests each. SeaweedFS was not tried.

`ReservedSuffixesTest` shows all three parts. The cost is the two suffixes.
