# port-5: a gateway whose links dropped large packets stayed ready

**Found by** the independent try of the fixes to readiness, run by a model. 0.4.0 has it too.

**How it showed.** With packets of over 1,200 bytes dropped between one node of five and all but the leader, that node stayed ready and
applied no write. Its refusals made the other nodes' results stale for 85 to 91% of the time. No answer was wrong.

**Cause.** It judged its reach by small pings, on other connections than the batches use.

**Fix.** Once any connection to a node has failed, pings and pongs to it fill a packet. If those are lost their own connection fails
too, so the padding stays though the unready node sends no batches, and it does not flap. Heartbeats have another connection.

With the fault on the leader's link as well, the node was still ready for 37% of the time. A gateway that got cuts but no polls had no
word that the ledger nodes were alive, and so excused their silence. It no longer does. In both cases it was then never ready
from 3 s after the fault, and the others were fresh 99 and 100% of the time.

**Cost.** Nothing while no connection fails. A stuck connection takes 1.5 s to fail, so by the timers the verdict needs over 2 s.

**Tests.** `ReadinessTest.aGatewayWhoseLinksDropLargeMessagesIsUnreadyUntilTheyAreMended` and
`aGatewayThatGetsCutsButNoPollsStillKnowsThatItReachesNoLedgerNode`.
