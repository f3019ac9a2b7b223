# Healthy gateways rested, and starved ones could not

**Found by** a run on 45 machines of 1179ac69, made by a model ([1050](../1050-the-questions-for-the-release.md)). From the second second of each run, `status` said that three idle gateways kept lagging. A gateway with half of its CPU withheld stayed listed for 27 s.

**Cause.** A gateway vouches for its sockets 150 ms later while a node that stands by is linked to it. The leader counted that as the age of its oldest open write, and 100 ms more than the others' is lagging.
Only a quarter of the gateways may rest, so those took every place. The links never ended, since the Java client kept an idle connection to each address that it had been given.
No test had both a node that stands by and a gateway that rests: the simulation has no sockets, and five nodes have none that stands by.

**Fix.** The age by which the leader compares gateways leaves the allowance out. The proof of freshness still has it. The Java client hangs up on a node that stands by while it has gateways.

**Tests.** `AllowanceTest` and the client's `StandbyTest`.
