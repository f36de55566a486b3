# A load id committed after a command reported its conflict

Found by an independent model tester, on ca33540.

**Symptom.** A removal waited at a paused writer while another id was added. `roost publish` repeated its load id and exited with 3. The writer then published it.

**Cause.** The manual called every conflict final. But a command conflicts with any later version, and a writer passes unrelated updates.

**Fix.** The manual now says that only a writer's conflict settles a writer's attempt. Each attempt kept its own rules, and no data is lost,
so the code is unchanged and there is no new test.

Later the conflict was made final: see [abort-records.md](../decisions/abort-records.md).
