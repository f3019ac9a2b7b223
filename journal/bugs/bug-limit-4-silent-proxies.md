# Behind a proxy, `refused` may have applied, and a release without a key may act late

**Found by** a model's reading of the documents' own limits, and shown by the independent test of the known leads.

**`refused`.** A proxy sends a write to one node, which applies it, loses the reply, and sends it to a node that is cut
off. That one says `refused`.

It now says `unknown` also without `Starling-May-Repeat`, if the request has `Via`, `Forwarded`, `X-Forwarded-For`,
`X-Forwarded-Proto` or `X-Real-IP`. That costs callers behind such a proxy the certainty of `refused`, unless it sends
`Starling-May-Repeat: false`. The rest cannot be fixed. A proxy that adds nothing delivers the same bytes as a first
attempt, and a node that is cut off can ask nobody. It would have to give up `refused` for everybody.

**A release without a key.** Claim, release, claim and a late copy of that release are the same four rows as claim, release,
claim and a second release. The first must leave the claim, and the second drop it. The shipped clients send a key.

**Tests.** `BalancerTest.aWriteThatAProxyMayHaveRepeatedIsNeverCalledRefused` has the narrowing. Expected to fail:
`BalancerTest.aWriteThatAProxyHasRepeatedWithoutAWordIsNotCalledRefused` and `OpenLimitsTest.aLateReleaseWithoutAKeyLeavesTheNextClaim`.
