# On Python 3.10, the Kafka recipe set valid unsubscribes aside

An independent model tester found it. Before 3.11, `fromisoformat` reads fractions of only 3 or 6 digits, while PostgreSQL, Go, .NET and Java write others. The recipe now pads or cuts the fraction to 6 digits.

**Test.** `test_a_kafka_event_may_have_any_fraction`.
