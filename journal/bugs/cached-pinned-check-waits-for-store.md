# Cached checks of a replaced version waited for the store

An independent model tester found it while reviewing another fix. [collected-version-answered.md](collected-version-answered.md) has the cause and the revert.
