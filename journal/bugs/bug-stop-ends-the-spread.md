# Stopping one node could end the spread over machines and zones

**How it was found.** Two of 658 seeds on b5b6ed07. In 3800148 one machine acknowledged a write that had needed two. In 3700106 one zone got most of the votes.

**Cause.** If the others cannot serve without a node that stops, it hands over its copies and its vote as in a full drain. But a full drain is also the operator's word that the node's machine or zone need not count any more.
So restarting the only node of a machine gave that word.

**Fix.** Nothing is handed over if the rest would commit on one machine or in one zone, where it now takes two. Nor is it for a single node, if that would end any rule of spread. The node waits, as it does in a cluster of three.
`StopsTest` has the first case. The second is shown only by its seed.

**Left.** Several nodes that stop at once are taken for a scaling down, which may still leave two zones of three.
