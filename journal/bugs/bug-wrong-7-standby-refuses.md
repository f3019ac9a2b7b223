# wrong-7: a node that stands by refused every write, under fresh results

**Found by** the independent test of the connectors, run by a model.

**How it showed.** Behind a link of 250 ms, every live write was refused for 20 s while a result 30 s old was fresh. After a
blip, a streamed write was refused for good on a connection that nobody closed.

**Cause.** The gateway did not count writes that were late at a passing node as refusals. The link stayed up at any delay. A
connection for which no gateway was found was served where it was, and closed only after a response that never ended.

**Fix.** Such refusals count, so they make results stale. The link times its answers, and while they are too slow the node is
unready and tells its callers to leave. `Partings` hangs up on whatever a node serves while it stands by.

The first attempt ended a slow link, so that the node refused by itself and was unready. A sender who stayed was then still
refused under fresh results, and the script still showed the bug.

**Cost.** Availability: one congested node that stands by makes all results stale while senders stay on it, as a congested gateway does.

**Tests.** `ReadinessTest.writesThatKeepComingLateThroughANodeThatStandsByMakeResultsStale`, and in `BalancerTest`
`aLinkThatIsTooSlowForAnyWriteOrForAFirstOneMakesTheNodeUnready` and `aNodeThatStandsByHangsUpOnAWriterThatItCouldNotPassOn`.
