# hang-3: behind a balancer, clients stayed on a node that was cut off

**Found by** the independent tests of the clients and of the connectors, run by models.

**How it showed.** For as long as the cut lasted, clients with one address got no write applied and no fresh result, while the
balancer served new connections.

**Cause.** A balancer turns only new connections elsewhere, and the node kept its old ones open and kept answering on them.

**Fix.** An unready node closes each HTTP connection after its response. After two seconds of refusing, it ends its streams with the
reason, sends gRPC's GOAWAY, and then closes what is left. A drain does none of this, since the node still serves.

**Cost.** Availability: an outage of the whole cluster that lasts about three seconds now ends all streams, so their queries
start anew afterwards. A write in flight at the close ends as `unknown`.

**Tests.** `BalancerTest.aGatewayThatKeepsRefusingHangsUp` and `ReadinessTest.anElectionEndsNoStreamButALastingCutDoes`.
