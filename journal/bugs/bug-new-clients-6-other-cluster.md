# clients-6: the Java client uses another cluster at a gateway's old address

**Found by** a second independent test of the clients, run by a model.

**How it showed.** In an outage, a node of another cluster took a lost gateway's port. Up to 1,123 writes ended as applied and
were not in the cluster, and that node's results were shown as fresh.

**Cause.** Only the probe compared the cluster's id, on a connection of its own. Streams reconnected without it. A given
address was never compared.

**Fix.** Every call names the cluster in its metadata, and a node that is of another, or has not joined one, refuses it. The
client takes a new cluster for its own only once over half of the given addresses lead there.

**Cost.** One header. After a cluster is replaced at half of a client's given addresses or fewer, that client needs a restart.
A client with one address follows whatever is there. [Python and TypeScript](bug-new-thin-clients-use-a-stranger.md) had the same bug.

**Tests.** `WritesTest.writesToAnotherClusterOnlyOnceMostOfTheGivenAddressesLeadThere` and `MeantClusterTest`.
