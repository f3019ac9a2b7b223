# Three wrong answers that were left

[The independent test](371-independent-test-of-data-and-clocks.md) left three wrong answers that a system can avoid. This entry
replaces the limits that entries 315, 322 and 371 give for them. No run here is timed.

## Short stalls ended a claim

A stored cut counted as a sign that the cluster takes writes. Between short stalls a cut gets through, but no write does.
The judge already distrusted cuts for a second after a downtime. It now does so after any break: no open log, an outage, a
new leader, or 250 ms without a cut. Until then only a write is a sign. The cut carries the time in doubt, so that a change
of leader does not lose it. The oracles are unchanged.

All simulated nodes were stalled over and over for 12 s, while a holder renewed a claim of 4 s. The stalls took 150 to 950 ms, with 1 to
80 ms between them. A rival won in 8 of 11 patterns before, and in none after.

The cost is that a failover on a cluster without writes now counts as a little over a second of downtime. Counting failed
writes was not built, since a gateway that refuses them may be unable to tell the leader.

### Left: the first second

A claim that ends in an outage's first second can still expire, at the time that its holder was told. Two designs would
change that, and neither was built.

| Design | Cost |
|---|---|
| Count every break at once | Each failover moves all expiries, and `verify` needs more than the 20 downtimes that `status` lists. Both oracles must accept downtimes under a second. A stalled ledger is still noticed late, since an idle one syncs seldom. |
| Let a mark expire only once a step after its expiry is stored | It closes the hole. But marks then end at a step and up to a sync late, not at their `expires`. The oracles lose their exact expiry unless callers learn every step's lag. |

## A clone outvoted the right copy

An image's head now names the node that the copy stems from, and so do its checkpoints and digests. Copies that stem from one
node have one vote. A clone gets its own once two votes, or all copies, agree with it. Before, the right copy was discarded,
with and without a restart in between. Now the cluster refuses to serve, and keeps both versions.

It also refuses if the source was right and the third copy wrong, which used to be mended. Nothing tells the two cases apart.

Comparing before each image was not built. When a disk is lost only two copies are left to compare, so it decides no more,
and a rebuild would wait for a node that may be down. It would help where both other copies are rebuilt from the wrong one
between two comparisons, which is left.

## A late removal left old marks

Entry 315 turned down a version for each mark, since no two objects would share a set of labels. Now the newest marks keep
the object's one version, and only older ones store theirs in the set. An object with one mark, or with marks that came
together, costs what it did. One with a ban and a later claim had a set of its own anyway, for the holder, and a release
makes it shared again. The cost, about 100 bytes by the layout, falls on objects with lasting marks from different times,
and on a ban whose neighbour has expired, until the next mark. The path of a newer report is untouched.

Backups carry the versions in `older_marks`. Rows of earlier formats never make a mark older than another, so they replay as
before. The first build exported the version of a mark that had expired, and the property test of restores caught it.

## Also

Nodes on one machine shared the draft of the note `grown-ID`, so one could publish what another had just emptied. Each has its
own draft now.

## On three real processes

All nodes were stalled for 10 s in each of three patterns, while a claim of 4 s was renewed. After stalls of 400 and of 600 ms,
a rival got `conflict`. After those of 850 ms it got `unknown`, which shows nothing.

`verify` ran through such stalls twice. It passed once, and then reported `APPLIED_TOO_LATE`. The checker had not noted the
attempts of an unknown write that a newer report had overtaken, so it compared that write with no `until` at all. It notes them
now, and the same record passes. A new case shows that it still catches late tags that apply after their `until`.
