# A writer that could not upload delayed a healthy writer's additions

An independent model tester found it. Release 0.6.0 has it too.

**Symptom.** The store throttled one writer's uploads, and two writers got additions for one list. From the failing writer's third attempt on, each addition at the healthy writer took 31 s.

**Cause.** The ticket lock counted every lease that ended without a commit as a lost race, also one that ended in a store error. After two, the failing writer [extended its ticket](slow-load-starves.md) for each attempt.

**Fix.** The lease's holder reports a loss, and does so only when another commit has ended its attempt. Any other outcome resets the count.
In one run of the tester's script, the healthy writer then acknowledged 184 additions in 130 s, none in over 8 s.

**Rejected.** The lock cannot infer a loss from the pointer, because the healthy writer also commits during each failed attempt.

**Cost.** After a store error, a slow load must lose twice more before the others wait for it. A writer whose fault begins after two real losses still delays the others for one attempt.

**Tests.** `UpdateStarvationTest.aProcessWhoseUploadsFailNeverExtendsItsTicket`. `anAdditionThatOutlastsItsTicketCommitsInItsThirdAttempt` checks that an update still reports its real losses.
