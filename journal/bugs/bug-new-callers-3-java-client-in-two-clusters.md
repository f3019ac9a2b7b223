# callers-3: a Java client that goes over to a restored cluster goes on writing to the old one

**Found by** the independent test of the clients and `ingest`, run by a model.

**How it showed.** A balancer was reloaded to lead to a restored cluster. Lookups went there, while writes and standing queries stayed
on the old one, acknowledged and fresh.

**Cause.** A node checks the cluster's id only when a call starts, and nothing ended the open streams when the client went over.

**Fix.** Each `Link` knows its cluster, and ends at its next tick or message once the client means another, so its open writes are sent
again there. An area does not go on from a result of the other cluster. The change is logged.

**Cost.** None known. What the old cluster acknowledges before the client's next poll of the status stays there.

**Tests.** `UnevenGatewaysTest.endsItsOpenStreamsWhenItGoesOverToAnotherCluster` and `StandingQueryTest.anAreaStartsAnewInAnotherCluster`.
