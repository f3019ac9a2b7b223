# An overload of writes outlasted its cause

**Found by** `FlowControlTest.resultsAreSoonFreshIfTheNextReportsMakeUpForThoseThatWereDropped`. It failed from 51ef8ac6 on, which makes each beat three bytes longer. That only changed the run's course: both causes are in 0.8.0.

**How it showed.** Links that had been too narrow were wide enough again, yet a seventh of the writes was refused for five more seconds. Only two of the three gateways had work.

**Causes.**

- The leader led clients past a gateway whose writes took twice as long as the median. In an overload of writes that is chance: they took 550, 561 and 1,443 ms. The guard against overload looked only at the hosts of regions.
- The Java client kept a gateway on probation idle while the others had credit left. But a backlog that waits behind its objects' earlier writes never uses that up.

**Fix.** Most gateways having writes open for too long to be fresh counts as overload, in which none is sent to rest. Once writes have waited 100 ms and all trusted gateways are slow, the client uses those on probation too.

**Rejected.** Leaving the new field out of beats while it is 0 would only have restored the lucky run.

**Cost.** A gateway that really lags keeps its clients until 2 s after such an overload.

**Tests.** That one needs both fixes. `LaggingGatewayTest.oneWhoseWritesTakeLongIsUnlistedOnlyIfTheOthersKeepUpWithTheirs` scripts the first.
