# With many cached versions, a collected pin was answered for 55 s (open)

Found by an independent model tester. [collected-version-answered.md](collected-version-answered.md) has the cause, the state of the fix and its tests.
