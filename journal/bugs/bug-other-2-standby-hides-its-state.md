# other-2: a node that stands by hid that it was cut off or draining

**Found by** the independent tests of the connectors and of the operator's tools, run by models.

**How it showed.** `/settledz` was 200 while it was cut off. During its drain, `/readyz` on a kept connection and gRPC's health
were good, and its WebSockets got no `leaving`.

**Cause.** It passes bytes on unread, so the gateway answered with its own state. `/settledz` skipped readiness there.

**Fix.** Each piece that it passes on says whether it wants its callers to leave, and the gateway answers that connection
accordingly. `/settledz` needs a quick link, and a gateway that keeps refusing takes no link.

A health `Watch` that is already open through such a node hears of the drain only when its connection ends.

**Cost.** One byte for each piece.

**Tests.** In `BalancerTest`, `theCallersOfANodeThatStandsByLearnOfItsDrain` and `aLinkThatIsTooSlowForAnyWriteOrForAFirstOneMakesTheNodeUnready`.
