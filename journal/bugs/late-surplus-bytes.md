# A short `Content-Length` can cut the last id (open)

An independent model reader listed it among the limits that the journal of 0.6.0 admits.

**Symptom.** If the bytes beyond `Content-Length` arrive after the commit, 3003 is published as 30.

**Why no fix is possible.** Until they arrive, the writer has received exactly the complete request of a client that sends `1001`, `30` without a final line break, and that client waits for the response. Any wait is too short for some delay.
Requiring the line break would refuse ordinary uploads, and miss a cut between lines. Bytes that arrive before the commit [fail the load](upload-integrity-ignored.md), and so does a digest header. `tools/known-issues/test_inputs.py` has a strict expected failure.
