# Answers that need facts which the cluster cannot have

**Found by** a model's reading of the documents' own limits. The first was also shown by the independent test of the known leads.

In each case two histories give the cluster the same inputs, and need different answers. Each test is expected to fail.

| What happens | The two histories | Test |
|---|---|---|
| Clocks that are ahead after a full outage expire objects and claims early. | A minute down with clocks an hour ahead, and 61 minutes down. To ignore outages would show cars that have long expired. Keys [no longer age](bug-wrong-16-keys-after-an-outage.md) then. | `LedgerTest.anObjectKeepsItsTimeToLiveWhenTheClocksAreAheadAfterAPowerCut` |
| Two restarted voters of three wait for the third. | Nothing was committed, or A and C committed something and A's disk was then rolled back. To serve would lose that commit. | `LedgerTest.twoVotersOfThreeServeAfterAPowerCut` |
| An old report brings back a forgotten id. | A new id, and one that was forgotten. To tell all apart takes memory without bound. | `OpenLimitsTest.aForgottenIdStillOutranksItsOldReports` |
| A `seq` from the future blocks a car. | A `seq` has no unit, so the later, lower one looks like any late report. | `OpenLimitsTest.aSeqFromTheFutureBlocksNoLaterReport` |
| A restore revives a mark that 0.3.0 dropped, or whose id was forgotten. So it does one that lapsed under 0.4.0. | The table is the same as if it had never had the mark. | `OpenLimitsTest.aRestoreLeavesOutAMarkThatFormatOneDropped` and `aRestoreLeavesOutADroppedMarkOfAForgottenId` |
| An `unknown` write applies late. | Its gateway hears nothing, whether or not the batch was committed. If it was, it cannot be taken back. | `LateWriteTest` |
| Writes in a balancer's queue, or behind a dead `ingest`, make nothing stale. | No node hears anything, as when nobody writes. | `BalancerTest.aWriteThatWaitedInABalancerNeverAppliesBehindFreshResults` |
| A reader that does not ping may read old lines as fresh. | A line cannot change once it is in the network. Only the reader's own clock tells how long it waited there. | `BalancerTest.progressThatWaitedInABalancerIsStale` |
