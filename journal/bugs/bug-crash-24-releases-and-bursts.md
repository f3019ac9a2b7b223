# Releases and bursts of fields filled the heap

**Found by** the independent tests of the ledger and of stress, run by models, on real processes.

## Releases

**How it showed.** 100,000 vehicles shared 20 long tags and a mark. Each release also dropped the name of a ride, and the nodes ran out of memory again and again.

**Cause.** A dropped name is kept in the object's set of labels, for a later restore. So each object got its own copy of the tags. Releases and renewals were not weighed, since they must apply in a full cluster.

**Fix**, from level 6 on (`RowRule.WEIGHED_RELEASES`). What they leave may take half of the overdraft. Beyond that a release still applies, but its object forgets its dropped names, as it always has after 64 of them.
The time before which an absent object may not be forgotten is rounded up to about an hour. Such objects then share their sets again.

Two more ways gave each holder a copy: renewals at different times, and releases of ever other subsets of over five marks. If the set is over 256 bytes, those must now fit the overdraft.

**Cost.** All of it arises only past 140% of the memory. `restore` names such objects as doubtful, and `forget` spares them for up to 72 minutes more.
The two further kinds can be refused, where they ended the node before. A release of all an object's marks never is.

**Not built.** A claim could pay for a set of its own in advance, so that no renewal is refused. A fleet like the script's would then need 250 MB more on each node, though it never renews, and would count as overfull after an upgrade.

**What is left.** Rows of level 5 must keep their effects, since 0.6.0 applies them too. So the fix acts only after `starling upgrade`.

**Tests.** `FullReleasesTest` failed before. Its `everyRenewalApplies` shows the refusals, and is expected to fail.

## Bursts

**How it showed.** A fleet with 16 fields sent a backlog. A node ran out of memory, or the memory stayed over 100% and new ids were refused for good.

**Cause.** A region kept four former states of each object, whatever their size. A late region freed none until its next settle. The pages of fields never go back, and free ones counted as data.

**Fix.** `Retired` weighs former labels and fields, and the history is shortened once they take about as much as the present ones.
Between settles a region then frees all but the states that its queries last saw. The pages that such a burst leaves free do not count in the status.

**Cost.** If fields or unique tags change more often than every two seconds, a region remembers less than that. An area that moves to it then more often gets its whole result again.

**Tests.** `BurstTest` failed before. On real nodes the memory was 66% full before and after a burst, and 74% beside a crashed node.
