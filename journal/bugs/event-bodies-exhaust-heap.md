# Invalid event bodies exhausted a writer's heap

A lead of an independent model tester.

**Symptom.** 100 requests with 4 MiB of `{"a":{}}` as their events ended a writer with exit code 3. It took bodies whose last bytes arrived together: two runs without that got only 400s.

**Cause.** The limit of 10,000 events was checked on the finished JSON tree, which no budget covers.

**Fix.** The parser stops at 100,000 tokens, and the most events take 80,005. The same requests then got 400, and the writer lived.

**Test.** `SegmentEndpointsTest.anEventsBodyOfManyValuesIsRefusedBeforeItsTreeIsBuilt`.
