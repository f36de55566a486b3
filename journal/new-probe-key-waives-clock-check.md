# In a new bucket, any clock skew can lose an addition (open)

An independent model tester found it while reviewing another fix. [load-start.md](load-start.md) has the cause and the trade-off.
