# A resent addition undid a queued removal

An independent model tester found it while reviewing another fix. [load-start.md](../decisions/load-start.md) has the cause and the fix.
