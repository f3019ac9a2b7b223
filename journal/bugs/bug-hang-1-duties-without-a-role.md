# A node without a role did not do the duties on its disk

Found by the independent tests of storage and of the operator's tools, run by models.

**How it showed.** A former voter that was restarted without `voter` could win the election, and then nothing was committed.
One without `ledger` stayed listed for its copies and blocked every repair. `up` did both to a folder that grew past 32 nodes.

**Cause.** `Node.start` ran the manager and the ledger only with their roles, while the seat and the copies are on the disk whatever the flags say.

**Fix.** Every node runs both. A role now only says what the node may be given, and the usual planning moves the rest away.
A vote stays on such a node while fewer than two others may have one. Ignoring the seat would have been wrong, since the majority may need it.

**Cost.** A node without these roles has a sleeping thread more, and an empty `ledger` folder.

**Test.** `RolesTest`.
