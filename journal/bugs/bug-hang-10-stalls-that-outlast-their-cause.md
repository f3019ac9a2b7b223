# hang-10: a stall outlasted its cause

**Found by** the independent test under hard traffic, and the tester of the core, each run by a model. Four causes were found and
fixed. At the full load, [results are now fresh 0 to 7 s after a burst](../300-what-the-fixes-cost.md#after-a-burst), where 0.4.0 took 7 s or more.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One node, its host 78% busy and fresh. After a burst of 3 s, 87 of 1,500 queries were still stale 22 s later. | A host ends its dearest queries when it falls behind, but took them back only while under 65% busy. Hosts were on time at 90%. | A plan that has waited 2 s past its rest returns to a host or gateway that would be under 90% busy. All were back after 5 s. One run each. | `RestingTest.aQueryReturnsToAHostThatIsBusyButKeepsUp` |
| One node at a tenth of its CPU made all results stale for seconds, in the drill `slow:leader`. On real nodes, 300 ms of latency at one follower left the others fresh 15% of the time. | The cutter sealed only a gateway that stood still. One that was seconds behind but moved got a new log, and held up the proof of freshness. It had been put down to the other machines' speed. | A gateway that answers the cuts 300 ms later than twice the median is sealed. After two such answers in a row it is unready, and its refusals make nobody stale. The real nodes were then fresh 100% of the time. | `ReadinessTest.aGatewayThatFollowsTheCutsFarBehindIsUnreadyAndMakesNobodyStale` |
| A real host with 150 ms of latency to all its sources was 21 s behind after 27 s. | It left each source after 240 ms at most, before the first answer could come. | A new session gets as much more time as that node's last first answer took, up to a second. A late answer counts too. `status` then no longer called that host behind. | `FeedTest.aHostWaitsForTheFirstAnswerOfSourcesThatAreAllFar` |
| The only host was paused for 5 s, under 400,000 objects and 40,000 queries. It built its regions anew after two pauses of three, and results were stale for 2.3 to 5.1 s more. | The cluster keeps a silent host for 8 s, but the copies forgot its changes after 3 s. | They keep up to 10 s, while that is under four changes for each object. No region was then rebuilt, and results were fresh after 0.9 to 1.8 s. | `RestingTest.aHostGoesOnWithItsRegionsAfterALongBurst`, `HistoryTest` |

**Cost.** The longer history takes up to 60 bytes for each object in each copy, by calculation about 90 MB more on each of five nodes at the full load. A node that is short keeps 3 s.
A gateway with a round trip of over 300 ms to the leader no longer serves, where up to about 400 ms it did. With two gateways, or with half
of them late, none is judged. A host that is overloaded for good now runs nearer to its limit, and may end its dearest queries again and again.
`CutNotice` has a new field.

**What else was tried.** A host that was 62% busy was held to 35% of its CPU for 4 s, to 20% for 6 s, and paused for 5 s. It ended queries when it was
short of time, kept its regions, and all were fresh again 0.5 to 1.7 s later. An earlier run at 90% had ended none and took 9 s, and was not repeated.
A host that is silent for 2 s still gets all its queries installed again. A host that has missed more than the copies remember still builds its regions anew.

Two cases of `FeedTest` need the changes to be forgotten, and now cut their host off for 12 s in place of 5.
