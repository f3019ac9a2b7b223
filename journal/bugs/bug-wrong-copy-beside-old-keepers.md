# In an upgrade, a wrong copy was never replaced

**Found by** the independent test of the operator's tools, run by a model, from reading. The simulation confirmed it.

**How it showed.** An upgraded node's copy was outvoted by two nodes of 0.6.0. The shard then stayed at two copies, so the upgrade could not go on.

**Cause.** Since [loss-2](bug-loss-2-moves-delete-events.md), a wrong copy's events go only on a keeper's receipt, and 0.6.0 sends none.

**Fix.** Below level 6 the node also has each keeper read through those events, for a channel that has none. Release 0.6.0 answers that as it does a gateway, and names any gap.
To delete without proof could lose the only copy of old events, and to keep the events would go on serving wrong ones.

**Cost.** The keepers read that shard's events once. If both have trimmed more for size than this node, the copy waits until this node has trimmed as far.

**Test.** `WrongCopyInAnUpgradeTest.thenItIsReplaced` failed before. The fix and its test went with [level 5](../700-migrating-from-level-5.md).
