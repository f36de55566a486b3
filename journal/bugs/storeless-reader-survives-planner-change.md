# Readers without the store stay members if the planner changes first (open)

An independent model tester found it while testing [their removal](several-readers-without-store-stay.md); 0.6.0 has it too. Two of six readers lost the store, and the planner was restarted before it had removed them. After 45 s both were still members, and answered 503. No answer was wrong.

By the code, they cannot read the lease, so they never report to the new planner, which counts only reports as stale. They also cannot verify its probes without the store, so they stay suspects, and the other readers, who reach them, do not confirm that.

No fix was attempted, and it has no test yet.
