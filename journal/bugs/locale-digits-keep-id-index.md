# The id index was never erased in a locale with other digits

An independent model tester ran a collector under `fa_IR`. `String.formatted` wrote a block's key with Persian digits, the pattern that lists blocks accepted only ASCII, and so the block outlived its ids.

The key is now formatted with `Locale.ROOT`. The pattern accepts any decimal digits, so that existing blocks are found and deleted.

Test: `LifetimeTest.theIdIndexIsErasedInALocaleWithOtherDigits`.
