# other-21: an upgrade is committed beside a node of the old release

**Found by** the independent test of membership, run by a model.

**How it showed.** Two of three nodes ran the new release, and the third was cut off for 11 s. `starling upgrade` committed, which cannot be undone, and the third exited on its return.

**Cause.** `Upgrades.obstacle` looked only at members. A node stops being one after 8 s of silence.

**Fix.** Every absent or lost node that the cluster remembers stands in the way, until it returns or is retired. Its last known release does not matter, since it may have gone back meanwhile.
A node whose work has been rebuilt elsewhere, and whose place is not awaited, is forgotten after ten minutes. If that one returns on the old release, it stops and names the level.

**Cost.** To commit without a lost node takes a `starling drain`.

**Test.** `LevelsTest.aSilentNodeHoldsTheCommitUpUntilItIsRetiredAndThenFollows`. It replaces a case that demanded the commit right after the removal.
