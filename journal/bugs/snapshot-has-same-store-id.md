# A disk snapshot has the store id of its original (open)

An independent model reader listed it from the journal. A client that sends the store id gets the answers of a reader whose store is a snapshot or a replica with modification times.

**No fix inside the store is possible.** Let one store move to another address, and let another be cloned to that address. A server there gets the same reply to every request, and must keep the id in the first case.

**Binding the id to confirmed endpoints** was examined again and not built. It would refuse every client after a new gateway or spelling, until an operator confirmed it. It would still miss
a snapshot behind the same name, as in a cloned cluster. [The earlier entry](copy-has-same-store-id.md#what-remains) has the other options.

`roost rebuild-catalog --restored` on the copy gives it a new id. A client's last-seen versions and tags also expose a copy that lacks them.

**Test.** `test_a_disk_snapshot_has_its_own_store_id` in `tools/known-issues/test_stores.py`, a strict expected failure.
