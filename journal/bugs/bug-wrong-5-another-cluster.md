# wrong-5: another cluster's tables and answers were taken

**Found by** the independent test of storage, run by a model.

**How it showed.** A drained node's machine then ran another cluster at the same address. A new node installed that cluster's
tables as its copies, and lookups gave its cars. In the simulation, `status` and a drain reached it too.

**Cause.** Only cuts, polls and heartbeats named their cluster. The transport checks just `--cluster`, which has a default.

**Fix.** `Border` wraps every actor. It puts the cluster's id on each message to another node, and hands on only those with the
same id. While either side has none, only what founding and joining need may pass. Raft still hears of the other group, to
notice a second history, but never joins it. A node that stands by checks the id in each answer of its gateway's link.

**Cost.** Wire version 4, and nine bytes and one small object for each message. Not measured alone.

**Tests.** `TwoClustersTest`, and `BalancerTest.nothingIsPassedToAnotherClusterAtAGatewaysAddress`.
