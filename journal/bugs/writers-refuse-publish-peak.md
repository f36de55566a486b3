# Writers refuse the publish peak of `peak` (open)

**Found** in [two runs on 48 machines](../decisions/peak-recovery.md#the-writers). Three writers published 190 of 250 versions a second, and six 212, with idle cores. 203 and 42 loads failed, most of the logged ones after two minutes of 429.

**Cause.** Unknown. The test store has one server for all pointers, which may be the limit. Three loads also failed with "no bytes arrived for 60000 ms".

**Not attempted,** and there is no test, since it has shown only at that scale.
