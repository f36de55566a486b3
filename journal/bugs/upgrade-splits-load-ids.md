# Writers of 0.6.0 ignored the new abort records

An independent model tester ran writers of 0.6.0 and of this release on one store. The old one committed loads that the new one had cancelled or refused, and reported exact repeats as other content.
My changes of [load ids](add-right-cancels-others.md) and [checksums](../decisions/repeats-without-checksums.md) had moved abort records to other keys, and I had relied on an upgrade step to keep the releases apart.

Pointers and settings now have format version 4, with the fields of 3. Every commit and abort writes the pointer, so a publisher of 0.6.0 fails on a segment from the first record that it would misread.
An unknown extension in the settings would have kept old readers working, but it stops only writes, and not the false answer to a repeat.

The cost is that all readers must be upgraded before the first publisher, and that no process of 0.6.0 can use such a segment again.

Test: `PointerFormatTest.everyPointerAndItsSettingsHaveFormatVersion4`.
