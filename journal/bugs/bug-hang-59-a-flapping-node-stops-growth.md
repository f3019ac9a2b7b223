# One node that kept restarting stopped all roles from spreading

Found by the independent test of crowds, run by a model. It was K144.

**How it showed.** 30 nodes refused new ids at about 598,000 objects, with a ledger on six of them, while one node without a role restarted every 6 s or stalled for 1.5 s in every 5.

**Cause.** Any member's coming or going ended the calm for 3 s, and `Headcount` set the time of an excess load back to nothing in every round that was not calm.

**Fix.** A round that is not calm now only pauses that time, and full memory counts regardless, since no fault's work fills a heap.
`Flaps` knows the nodes that have restarted or fallen silent three times without staying for 8 s. Such a node counts as slow from its admission on, so it gets no role, and its changes end no calm.
Stalls count only outside an overload, and while at most a quarter of the nodes have them. Otherwise they have a common cause.

**Rejected.** To count every round at a lower rate would have spread the ledger during a long rebuild, when links are full.
A longer stay than 8 s would have kept a node from work for a minute after an operator's third restart. A node with longer lives gets roles, and delays growth by its share of uncalm time.

**Cost.** After a third quick restart, a node now waits 8 s for clients and regions too, as it did for copies and a vote. A new leader must see the three lives for itself.

**Tests.** `HeadcountTest.aNodeThatFlapsDelaysNoGrowthAndGetsNoRole` and `norDoNodesThatRestartInTurnStopIt` failed before. On real processes all 640,000 objects were stored, with restarts and with stalls.
The simulation had mended every fault before it asked for three copies. With `REPAIR` two outages overlap and a node flaps, unmended. Three of four such seeds failed with the leader from before, mostly since the node that stalled kept its copies.
