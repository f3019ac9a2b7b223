# hole-22: the metrics port shows other spaces

**Found by** the independent test of spaces, run by a model.

**How it showed.** A `read` token of `default` got the names, sizes, limits and forwarders of other spaces from `--metrics`.

**Cause.** The port guessed that spaces exist only if the node's tokens file names one. The public port made the same guess while its list of spaces was not current.

**Fix.** Both ports ask `Scope.mayBeShared`, which is true until the node knows otherwise. A node without a gateway has no list, and to close its port for good would have broken
Prometheus with a `read` token in clusters without spaces. So ledger nodes tell the leader whether there is only `default`, and its polls tell every node. A node keeps the last word through an outage, when its metrics matter most.

**Cost.** Three bytes in each poll and ledger report. A `read` token sees only its space's series at a node that has heard no leader of 0.7.0 since its start, unless that node is a serving gateway.
A node learns of the first space with its next poll.

**Tests.** `PublicPortsTest`, which fails with the guess, and `OnlyDefaultTest`.

**What broke this fix.** The independent test of this fix, run by a model, cut a node off before the first space was made. It kept showing a reader its own series, though no space's name.
A node cannot tell that from an outage, so the leader's word now holds for only 3 s. The cost is that a `read` token sees no figures of the cluster in an outage. `OnlyDefaultTest` failed before.
