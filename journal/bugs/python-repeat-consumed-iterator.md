# A Python repeat published the rest of an iterator

Found by an independent model tester, on b050df6.

**Symptom.** The documented repeat of a load with a generator was acknowledged with some or none of its ids.

**Cause.** The first call consumed the iterator, and recorded nothing about it.

**Fix.** An unknown outcome's options carry the row count. The client also remembers, by load id, the row count of a complete read and the
checksum of an interrupted one, and raises `ValueError` for an iterator that is shorter or begins otherwise. Comparing the iterator's
identity alone would miss a new `map` over the same cursor. Keeping the body would hold 11 bytes for each id of 100,000 loads.

**Tests.** `test_a_repeat_refuses_a_consumed_iterator`, `test_a_repeat_refuses_the_rest_of_an_interrupted_iterator`.

**Cost.** After an interrupted read, a new iterator with another order is refused too. A list is accepted.
