# The retry of a superseded removal deleted tags and a claim

**Found by** the independent test of the ledger, run by a model, on real processes.

**How it showed.** A removal with the `seq` of the last report was superseded. After one more report, its retry deleted the tags, fields and claim, and a second ride won the driver.

**Cause.** Once a newer report was stored, the retry looked like a removal that is merely late. A second report under one `seq` could likewise set tags and fields, if the first had none.

**Fix.** From level 6 on, a write changes nothing if its version is known to be taken. If it would have changed something, `Ties` notes the version.
Late reports and removals now go through one `Join`, at all levels.

An exact list among the labels was rejected. It would give each such object a set of its own, which a full table would have to refuse.

**Cost.** Up to 40 bytes a slot in pages that have a tie, and nothing elsewhere.

**What is left.** Ties are exact within 62 of an object's newest. An older one counts for all versions up to it, so a write from before it that has never come is ignored too.
And a write that first comes after its rival was overtaken cannot be told from a late one, unless that rival set the tags or fields.

**Tests.** `RepeatedWritesTest` and `TiesTest` failed without the fix.

## What broke this fix

**Found by** the independent test of the fixes for visits and repeats, run by a model, on real processes.

After a restore into a new cluster the replayed removal won again, since backups lacked `Ties`. The restore of level 6, which came after the tested commit, exports and joins them, and the case passes with it.
`RestoredBackupsTest.aRemovalThatHasLostChangesNothingAfterARestore` covers it.

## The remaining cases

**Two ties over 62 apart blocked all older late writes.** `TableTies` now keeps an object's last 128 exactly, and weighs them. Beyond a sixteenth of the table's memory, a new one takes the place of its object's oldest.
A first version had no such share, and the independent test of this fix filled a cluster with ties. It also found that backups lacked the row below. `TiesTest` and `RestoredBackupsTest` have both.

**A loser that first came after a newer report passed as late.** A bit of the record now says that the seq before it applied too, and a column says where that row began. A fleet that counts from 1, or by the clock, needs no memory for it. Any other needs 8 bytes a slot.

**What no fix can do.** To tell a late write from a second one at any age, a table must know exactly which seqs have applied. Senders may skip seqs, so after *n* reports that set can take *n* bits and more, for each object and for ever.
The same holds for the set of ties. So in bounded memory a loser from before the last gap still passes as late, and a late write from before 128 ties is ignored. `TiesTest` has both, expected to fail.

## A refusal ends the guess

**Found by** the independent reading of 0.7.0's known losses, run by a model, which replayed it. A fleet that counts by the clock has a gap at every report, so the first case above was its normal one.

**Cause.** The table had two answers, used and unused, and gave one of them where it knew neither.

**Fix.** From level 7 an object keeps its last few runs of seqs, and a late write from before them is `invalid` if it would set or end anything. Ties are no longer noted. See [the decision](../715-proving-a-late-write-first.md).

**Tests.** `ProvedFirstTest`, and the two of `TiesTest` that were expected to fail. The simulation and `verify` now skip and reuse seqs. Without the rule, two of the simulation's first four seeds fail.
