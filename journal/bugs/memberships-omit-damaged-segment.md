# Listings omitted a damaged segment, with status 200

An independent model tester found it. A rebuild marks a segment with a damaged pointer as unknown. Readers kept such entries out of their table, and listed the table.

A page whose range of names holds an unknown segment now fails with `corrupt_data`. Other prefixes and the reader's own warming are not affected. The message does not name the segment, because the token may not read it.

Tests: `CatalogDamageTest.noListingOmitsASegmentOfUnknownVersion`.
