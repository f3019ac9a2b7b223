# hang-10: a stall outlasted its cause

**Found by** the independent test under hard traffic, and the tester of the core, each run by a model. Three loops were found and
fixed. The full load was not run again, so it is not known how much of the stalls at that load they explain.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One node, its host 78% busy and fresh. After a burst of 3 s, 87 of 1,500 queries were still stale 22 s later. | A host ends its dearest queries when it falls behind, but took them back only while under 65% busy. Hosts were on time at 90%. | A plan that has waited 2 s past its rest returns to a host or gateway that would be under 90% busy. All were back after 5 s. One run each. | `RestingTest.aQueryReturnsToAHostThatIsBusyButKeepsUp` |
| One node at a tenth of its CPU made all results stale for seconds, in the drill `slow:leader`. On real nodes, 300 ms of latency at one follower left the others fresh 15% of the time. | The cutter sealed only a gateway that stood still. One that was seconds behind but moved got a new log, and held up the proof of freshness. It had been put down to the other machines' speed. | A gateway that answers the cuts 300 ms later than twice the median is sealed. After two such answers in a row it is unready, and its refusals make nobody stale. The real nodes were then fresh 100% of the time. | `ReadinessTest.aGatewayThatFollowsTheCutsFarBehindIsUnreadyAndMakesNobodyStale` |
| A real host with 150 ms of latency to all its sources was 21 s behind after 27 s. | It left each source after 240 ms at most, before the first answer could come. | A new session gets as much more time as that node's last first answer took, up to a second. A late answer counts too. `status` then no longer called that host behind. | `FeedTest.aHostWaitsForTheFirstAnswerOfSourcesThatAreAllFar` |

**Cost.** A gateway with a round trip of over 300 ms to the leader no longer serves, where up to about 400 ms it did. With two gateways, or with half
of them late, none is judged. A host that is overloaded for good now runs nearer to its limit, and may end its dearest queries again and again.
`CutNotice` has a new field.

**Still open.** A host that falls over 3 s behind finds its changes forgotten, builds its regions anew and starts all their queries again. One node
with a host 90% busy was held to 35% of its CPU for 4 s, and was fresh again 9 s after that ended. At 80% busy and 60% of its CPU for 8 s, it kept its regions and took 5 s.
In neither run did the host end any query, though writes are let in for 1.5 s longer on the ground that it will. Why it did not was not found.
Five nodes at `--scale 0.15` on six hardware threads were fresh 2 s after all had been held to a tenth for 5 s.
`RestingTest.aHostGoesOnWithItsRegionsAfterALongBurst` is expected to fail.
