# A large malformed message stopped the Kafka recipe at every start

An independent model tester found it before a release, while testing [the topic of rejected events](kafka-poison-event.md). A message near the size limit exceeded it together with its error.

The recipe now keeps the first 100,000 bytes of its value and key. The error has the partition and offset of the original.

Test: `test_a_rejected_message_fits_the_size_limit`.
