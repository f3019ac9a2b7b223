# One broken link to the only relay left a gateway with no answers

**Found by** the independent test of the core, run by a model.

**How it showed.** Four region nodes shared one machine, and so one relay. When a gateway's link to that relay broke, it answered no
query and stayed stale, though it could reach the other three.

**Cause.** A relay's failure is borne by the twins in other groups. Here there was no other group.

**Fix.** A group with over three quarters of the cluster's hosts gets no relay. Placement keeps twins apart up to 81%.

**Cost.** Such a group is reached directly, so ledger nodes and gateways send each of its hosts a message for each cut. Many nodes on one
real machine get relays if they are given several `--machine` names, as `starling up` does.

**Test.** `RelaysTest.aGroupWithNearlyAllHostsHasNoRelayForBothTwinsToDependOn`.
