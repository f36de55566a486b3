# A drained planner could register again

Found by restoring `doesNotRegisterAgainAfterDeregistering`, which 2a11dcff had deleted with the guard that it tested.

**Cause.** A planner lists the registrations every 4 s, and restores its own if it is missing. A listing that was queued when the drain deleted the registration put it back.
It then stayed for 20 minutes, and the planner of a restart waited up to 2 s for that address.

**Fix.** `FleetStore` remembers the registration that it has deleted.

**Tests.** `FleetStoreTest.doesNotRegisterAgainAfterDeregistering`. `MemberStateMachineTest.aDrainedPlannerDoesNotRegisterAgain` covers the renewals, which were right.
