# hole-3: a token keeps a role that it has lost

**Found by** the independent tests of the public port and of the connectors, run by a model. The unit's comment admitted its part.

**How it showed, and why.**

| Where | Cause | Fix |
|---|---|---|
| An open gRPC `Write` went on applying after its token had become `read` | Each call overwrote the roles that the connection had shown, so a lookup between the reload and the sweep erased the evidence | The roles add up. A call checks again after noting them, in case the sweep has just passed |
| At a node that stands by, a revoked token, or none, could write and drain | The bytes were passed on unread, and only the gateway's file judged them | The link carries the node's origins and the SHA-256 digests of its tokens. A passed caller gets what both nodes grant, and is ended when either takes a role away |
| Under the shipped unit, a revoked token worked until a restart | `LoadCredential` copies the file at the start | The node reads the file itself, through the group `starling-tokens` |
| A bad file left the earlier tokens in force, and only the log said so | | Each node looks every second, and its heartbeat brings the cause to `problems` |

The file is now looked at every 500 ms. At a second, two looks and a sweep could take 2.1 s.

Passing callers only to gateways with an equal file was the other design. It would stop a node that stands by during every
change of tokens, and for good if it is meant to have fewer.

**Cost.** A hash for each request, and one more thread on a node with tokens. A token that only the passing node knows is
still refused. The link's protocol has changed. The unit needs the group, which is a step in the upgrade.

**Tests.** `AccessTest.aLaterCallDoesNotHideThatAnOpenOneHasLostItsRole`, `aFileThatWasNotTakenIsAComplaintUntilItIsMended` and
`theSystemdUnitGivesTheNodeTheTokensFileItself`; `StandbyTrustTest.itsOwnTokensAndOriginsHoldAtItsPort`; `ComplaintsTest`.
The unit was not run under systemd.
