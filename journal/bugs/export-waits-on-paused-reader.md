# `roost export` waited five minutes for a paused reader

Found by an independent model tester, on b050df6.

**Symptom.** With a paused reader first in `--reader`, an export of 1,000 ids printed nothing for 300 s.

**Cause.** The socket timeout was the only liveness test, and it has to cover a Roaring export's silent first pass.

**Fix.** Until the response starts, the command sends a health check every 2 s, and moves on if one gets no answer in 5 s. It keeps waiting only if no other reader is left.
It also moves on after a 401 or a proxy's error. Sending the export to a second reader after a delay was rejected, because every large Roaring export would then run twice.

A reader that stops after its response has started still takes the 5 minutes to fail.

**Tests.** `QueryCommandTest.exportLeavesASilentReader` and `exportSkipsAnotherServer`.

**Cost.** One connection every 2 s while an export has not started.
