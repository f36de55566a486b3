# The chart's scheduling and upgrades (partly fixed)

The project's earlier notes recorded these from reading. No cluster was available, so only the rendered objects are tested.

**Fixed.** A disk tier in an `emptyDir` now requests its size as ephemeral storage, so a node cannot be overcommitted. With `reader.zones`, writers are spread over zones.

**Not attempted.** Each zone has a StatefulSet, so an upgrade restarts one reader in every zone at once, which no disruption budget limits. With `podManagementPolicy: Parallel` it does not wait
for `minReadySeconds`. Both need other kinds of object or immutable fields.

**Test.** `check_unusual_values` in `deploy/test/check_chart.py`.

**Cost.** A reader is not scheduled on a node without that space.
