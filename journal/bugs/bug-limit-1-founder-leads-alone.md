# A founder leads alone

Known before, and shown on real processes by the independent test of earlier leads, run by a model. The half about `--found` ended with [founding on the operator's word](../335-founding-on-the-operators-word.md). The rolled-back machine is an assumption.

**How it shows.** The first node of a cluster that has grown starts out of the others' reach. It serves as a cluster of one, answers without
acknowledged writes, and what it acknowledges is lost. It takes a whole machine that is rolled back, or a lost disk with `--found` left on.

**Narrowed.** The note of the growth was named after the cluster, which an empty folder does not know. A second note is now named after the node,
its folder and `--cluster`. While that exists, `--found` founds nothing. To found anew in the same place, an operator deletes it, as the log says.

**Why the rest cannot be fixed.** Take two runs. In one, a cluster of one node is stopped and started. In the other it grows, and the first machine is then
put back to that same stop, with flags and notes, and cut off. The node has the same disk, the same flags and no message in both, and its clock says
only that it was down. It must serve in the first run, so it does in the second. Likewise, a machine with no folder and no note, with `--found`, has
just the inputs of a first start. Three seeds avoid both, since none of them ever serves alone.

**Looked at again.** A cluster of one could ask its operator at each restart, but a cluster of one must survive a power cut by itself. A node could refuse to start with `--found` once it has grown,
but that helps only if it restarts before the loss, and turns a harmless restart into an outage. A longer wait for a call changes nothing for a node that is cut off. None was built.

**Ended for new clusters in 0.8.0.** The two runs cannot be told apart, so [the second is refused](../735-a-lone-cluster-stays-alone.md). Clusters that have grown already, and sole survivors of `recover`, keep the assumption.

**Tests.** `LoneClusterTest`, of which three cases failed before, and `LoneNodeIT`. `LimitsTest` asserts what a rolled-back survivor does.
