# Each refusing address cost Python a backoff

An independent model tester found it while reviewing another fix. [host-name-pins-first-reader.md](host-name-pins-first-reader.md) has the cause and the fix.
