# One terminating pod stopped a chart upgrade

An independent model tester found it while reviewing another fix. [chart-scheduling.md](chart-scheduling.md) has the cause and the revert.
