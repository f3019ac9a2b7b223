# wrong-35: a restore silently kept a mark's outdated expiry

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** A fleet moved to a second cluster, where a claim was renewed and a ban made permanent. After the way back, with exit code 0, a second ride won the claim an hour early, and the ban lapsed.

**Cause.** `MarkJoin` compared only the holders of marks.

**Fix.** A later backup's expiry replaces an earlier one's, also if the object has forgotten its drops. Where neither is known to be newer, a claim takes the longer expiry, as from a late renewal.
Any other mark keeps its own and is named, with exit code 1, unless downtime since the backup explains the difference.

**Cost.** An outage before the later backup can get unchanged timed marks named, as an independent try confirmed. That case is expected to fail. A claim that its holder has added again with a shorter life can get the longer one back.

**Test.** `RestoredExpiriesTest`.
