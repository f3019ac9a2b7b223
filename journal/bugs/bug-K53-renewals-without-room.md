# K53 and K54: a holder's renewal or release is refused in a full cluster

**Found by** the independent tests of the ledger, run by models. **Renewals are fixed, as far as the reserve reaches. The rest is open.**

**How it showed.** Past 140% of the memory, most of 1,000 objects with the same long tags, holder and expiry had their renewals refused.

**Cause.** Tags and marks lie in one shared set. Each new expiry needed a copy of the tags.

**Fix**, at level 8 (`RowRule.ROUNDED_RENEWALS`). Once half of the reserve is used, such a renewal's expiry is rounded up by at most a sixteenth of its time to live. The objects then share at most about 32 sets. The reply has the true expiry.

**Cost.** In that state, a claim whose holder has died lasts up to a sixteenth longer.

**What is left of K53.** Those sets must still fit the reserve: to allow them always would let each shared set grow 32 times, and end the node. And releases of ever other subsets of over five marks cannot be rounded.
Both need tags and marks in separate sets, in tables, images, feeds and regions. That was not tried. `FullReleasesTest.andAllApply` is expected to fail.

**K54 has no fix.** A release that frees nothing needs its key kept, or a late copy drops the holder's next claim. [The proof](bug-new-writes-4-release-keys-use-up-the-reserve.md) was checked against two more designs.
A filter of fixed size would take a new release for a repeat, and leave a driver claimed. Room that is set aside with each claim does not help, since a release that frees nothing need follow no claim.

**Tests.** `FullReleasesTest.everyRenewalAppliesAndLastsAtMostASixteenthLonger`, whose first form was expected to fail.
