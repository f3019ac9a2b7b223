# wrong-35: a restore silently kept a mark's outdated expiry

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** A fleet moved to a second cluster, where a claim was renewed and a ban made permanent. After the way back, with exit code 0, a second ride won the claim an hour early, and the ban lapsed.

**Cause.** `MarkJoin` compared only the holders of marks.

**Fix.** A later backup's expiry replaces an earlier one's, also if the object has forgotten its drops. Where neither is known to be newer, a claim takes the longer expiry, as from a late renewal.
Any other mark keeps its own and is named, with exit code 1, unless downtime since the backup explains the difference.

**Cost.** An outage before the later backup can get unchanged timed marks named, as an independent try confirmed. That case is expected to fail. A claim that its holder has added again with a shorter life can get the longer one back.

**Test.** `RestoredExpiriesTest`.

## Unchanged marks were named

**Found by** the independent try of this fix, run by a model.

**Cause.** Each cluster's outages move its expiries, so two copies of an untouched mark drift apart. The same happened after an outage at home, between the way out and the way back.

**Fix.** A backup names, for each timed mark that its cluster has not set, a backup of the cluster that did. From level 7 on, a table that has seen that one compares nothing, and passes the origin on to its own backups.

**Rejected.** Served times of two clusters have different starts, and a table does not know its downtime at the moment of a restore. To allow for the backup's downtime would hide a mark that was shortened by less.

**Cost.** About 40 bytes in a backup for each such mark. A backup of 0.7.0 has no origins, so its marks are still named.

**Tests.** The last three of `RestoredExpiriesTest`.
