# A lone voter's folder of 0.4.0 needed no word of the operator

**How found.** Two real nodes of 0.4.0 were seeds, and one was restarted without the role `voter`. After the upgrade the other led alone at once,
although its folder could have been an old one.

**Cause.** Only since 0.5.0 does a roster say that it has come down to one voter.

**Fix.** A sole voter that is not the sole founder has had company too. On the same steps the node now waits, and serves everything after the operator's word.
`ReleasedFilesTest` fails without it. A first version also went by the roster's term, on the wrong guess that 0.4.0 stored one.

**Cost.** Such a cluster needs that word at each start until it has a second voter.

**Left.** A sole founder's roster of 0.4.0 looks the same whether it lost a voter or only a learner. It is guarded like any first node, by its note and its seeds.
