# A removal erased a later addition that a writer had dated back

An independent model tester found it while reviewing another fix. [tls-handshake-pause-late-start.md](tls-handshake-pause-late-start.md) has the cause and the fix.
