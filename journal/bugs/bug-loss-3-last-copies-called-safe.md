# Last copies were deleted, or called safe to delete

**Found by** the independent tests of membership and of the operator's tools, run by models.

**How it showed.** `drain` exited 0 for nodes that were cut off with the only copies. A returning node deleted a shard's last copy. A crash during `recover --confirm` lost shards that the plan had kept.

**Cause.** The command took a vanished member for a drained one, and the leader retired absent nodes unasked. A ledger trusted that the keepers in its view were alive. `Salvage` saved a peer's catalog before its copies, under which the log could not be replayed, and a plan named only the survivors. `Inheritance` also deleted every file if the catalog differed from the planned one.

**Fix.** The command waits while the node is a keeper of any shard. The leader asks `Soundness` before it retires a node, unless the operator says `--disk-lost`. Former copies wait for receipts. `Salvage` saves the copies first. A plan's text holds the sum of the shards' snapshots, and each stage is held against that and against the call's first look, shard by shard. A hash of the outcome was rejected, because a repeated call finds more than the plan said. With a wrong catalog, `Inheritance` keeps the copies as it keeps older ones.

**Cost.** Retiring a node with a last copy takes a flag. `/settledz` fails while an absent node's copies are not replaced. A recovery whose survivor has lost unsynced steps must be planned again.

**Tests.** `LastCopiesTest`, `ConfirmedPlanTest` and `DrainCommandTest`.
