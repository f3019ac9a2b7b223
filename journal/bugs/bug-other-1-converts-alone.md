# A node converted its folder alone

Found by the independent tests of the operator's tools and of earlier leads, run by models.

**How it showed.** One voter of three converted as soon as a new, empty node called it. A former sole seed without a vote converted with nobody
else running. The earlier release then refused those folders.

**Cause.** `UpgradeGate` took any caller of its own version as proof that the cluster had been upgraded, though an empty node passes no gate.
A node without a vote counted its seeds, which need not be voters, and may be only itself.

**Fix.** A voter still needs most voters. The only other proof is a message from a running member of the node's own cluster, which a `Lookout`
in the agent's place asks for. Such a member has passed its gate, or was admitted by one that has.

**Cost.** Nodes without a vote start up to a second after the voters.

**Test.** `UpgradeGateTest`. Its two cases for a node without a vote were each seen to fail, with the seeds deciding again and with any caller as proof.
