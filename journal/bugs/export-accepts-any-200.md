# `roost export` took any 200 for the result

Found by an independent model tester, on b050df6.

**Symptom.** A reader's address had passed to a server that answers everything with an empty 200. The command exited with 0 and emptied the file of opt-outs.

**Cause.** It tested only the status.

**Fix.** `ExportClient` requires `Roost-Versions`, and a body whose truncation would show, before it writes anything. Any other server counts as unreachable, so the next reader is tried.

**Test.** `QueryCommandTest.exportSkipsAnotherServer`.

**Cost.** A proxy that removes that header, or ends a body by closing the connection, no longer works.
