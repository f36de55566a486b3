# Damage in transit still marked an intact base as lost

An independent model tester inverted one random bit of every response under `data/` during replacements. A quarter of them got `rollback_of=0`, and a redelivered
addition then put a removed id back.

Any two equal messages among eight counted as proof, but a message about a header or footer had no checksum, and a small object has few bits.
Every message now has the checksum of the whole range, and [the check](transit-damage-taken-for-corruption.md) needs 32 equal ones in a row. Its first
version counted equal messages in any order, which had the same flaw.

`TransitDamageTest.varyingDamageOfAFooterDoesNotMarkABaseAsDamaged` shows it. The cost is that such a replacement fails with `store_unavailable` after 30 s.

A model's review found the same omission in `ObjectLoader.readDescriptor`, through which `repair --object` reads an object without a record. It could
report that intact object as corrupt. `varyingDamageOfAFooterDoesNotFailTheDescriptionOfAnObject` shows it.
