# A large Python batch stayed on a paused reader

An independent model tester found it while reviewing another fix. [cold-batches-time-out.md](cold-batches-time-out.md) has the cause and the fix.
