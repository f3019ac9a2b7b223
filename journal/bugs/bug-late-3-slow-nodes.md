# Slow nodes: right answers, or fresh ones within 12 s

**Found by** the independent test of freshness, run by a model, and by reading the fix of [late-3](bug-late-3-unheard-refusals.md).

## No design gives both

Let all that a node with a public port sends take over 500 ms. Take any time T, and two runs that differ only in this: in one, a write reaches that node just over 500 ms before T, and its sender tells nobody else.
Up to T the other nodes get the same messages in both. So results that are fresh at T in the quiet run are wrongly fresh in the other. That holds for every T, so they must stay stale for as long as the fault lasts.
Fencing the node, or having it refuse at once, changes nothing, since a refused write counts too. Only a closed port would, and that hides the write.

The same follows for a round trip of over 500 ms, however it is split. Move all the node's events earlier by its inward delay: every node sees the same, and the whole trip is now outward.
A clock that was compared before the fault tells the two apart only until its drift may have used up the difference, and not at all after a restart. Trusting wall clocks would let a wrong one give wrong answers.

Results turn stale at 430 ms, which leaves time for the way to the subscriber. So round trips a little under 500 ms are stale too, by that margin and not by this proof. Writes count until their gateway has their outcomes, so under writes a round trip of 200 ms is enough.
Closing a ticket at the leader as soon as its batch is committed would not be sound, since a copy may still refuse its rows. `ReadinessTest` and `NarrowLinkTest` keep these cases as expected to fail.

## A slow node that stands by

**How it showed.** Behind links of 700 ms, the first refusal at an idle node that stands by was marked that much too late.

**Cause.** Nobody waits for such a node, since a thousand of them cannot each speak 25 times a second.

**Fix.** The leader's polls already measure each round trip. A cut is now no clearer than the longest lasting one of a node that stands by or has yet to join, since any older ticket would have been heard.
A trip lasts if a poll that was sent after a slow answer is slow too, so the answers after a pause do not count.

**Cost.** Such a node keeps all results stale, like a slow gateway, until it is mended or stopped. `status` names it.

**Test.** `UnheardFailuresTest.aNodeThatStandsByBehindLinksThatStaySlowKeepsResultsStaleButItsPauseDoesNot`, which fails without the fix.

## What is left

- A node whose links have just turned slow is silent at first, like a dead one. That is limit-21. For one that stands by, the leader then needs up to three round trips to call the delay lasting, and a new leader does again. To believe the first slow answer would make every pause of any node stale.
- A process that has never heard another cannot date its words. The leader gets just what it would from one that started later behind quick links, and a deaf node must leave results fresh.
- Known 69: a node that dies before its next word takes its newest refusals along, which is limit-21 again. Those that it has told of outlast it (`DebtsTest.andThroughTheLossOfTheNodeThatRefused`), and the Java client [no longer relies on it](bug-late-3-what-first-tries-showed.md). The lapse after 10 s is the promise itself: without it, one write that nobody retries would keep a space stale for ever.

`UnheardFailuresTest` keeps the first two as expected to fail.
