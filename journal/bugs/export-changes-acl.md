# An export dropped or gained an ACL

An independent model tester found it while reviewing another fix. [export-widens-acl.md](export-widens-acl.md) has the cause and the fix.
