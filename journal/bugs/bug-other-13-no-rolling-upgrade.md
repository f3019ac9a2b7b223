# other-13: there is no rolling upgrade

**Found by** a model's reading of the documents' own limits. **It is open, and was not tried.**

**How it shows.** A node of a new release waits until no node in its reach runs an earlier one, so an upgrade is an outage.
The `verify` of 0.3.0 also reports `WRONG_CLAIM` against later releases.

**Cause.** The copies of a shard must give each row the same meaning, and releases differ in that and in their messages.
The old `verify` holds a cluster to the old meaning of a mark.

**Why it is left.** Two releases in one cluster need both protocols in the new one, and an agreed moment at which the meaning
changes. That is a feature. A released `verify` cannot be changed.

**Test.** `UpgradeGateTest.aNodeStartsBesideNodesOfAnEarlierRelease`, expected to fail.
