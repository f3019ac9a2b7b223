# Keys aged in outages, and claims won absent drivers or lasted too long

**Found by** the independent test of the ledger, run by a model, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After eleven minutes without a gateway, a winner's retry got `conflict`, and a copy of a released claim applied again. | `KeyClock` skipped only gaps between steps, and cuts go on while the voters run. | From level 6 on, keys age by `MarkClock`, like marks and visits. |
| A claim without `if` won an expired, removed or unknown driver. | Only a condition asked for presence. | `RowRule.CLAIMS_NEED_PRESENCE`: a holder does too. |
| Another holder's release applied under a claim's key, and a claim under a release's. | A release was kept under a hash of all its content, so its key met no other. | `RowRule.WHOLE_KEYS`: it is kept under its key. `KeyedMark` looks at both uses of a key, and a claim notes its holder. |
| The retry of a renewal with fields was told an expiry 297 s early. | That was worked out from the row, but a renewal shortens nothing. | Its key notes the expiry. |
| A clean handover in a quiet cluster made every claim 1.2 s longer. | A new leader began as unable to serve, and took the gateways' first silence for an outage. Then only a write or a second of quiet ended it. | It begins as its predecessor ended. Until a gateway is heard, time is only in doubt. This acts at either level. |

A retry repeats the first `expires`, though an outage may have put the end off since. That is the first outcome, and the claim does last at least until then.

**Cost.** Eight bytes and one or two more lookups for each key. A program that marks an object with a holder before its first report gets `conflict`. A claim's key serves one release, and no longer several.

**What is left.** After a true outage, a cluster in which nobody writes still counts up to a second more as down. The leader cannot tell sooner that gateways serve again, and a claim is better long than short.

**Tests.** `RepeatedWritesTest.theRetryOfAClaimGetsItsFirstOutcomeAfterALongOutage` failed before. So did `KeyedMarksTest`, whose seeds hold every reply against `PlainTable` through random outages,
and `ClaimsInOutagesTest.amongRandomHandoversAndOutagesOnlyTheOutagesProlongAClaim`. `PlainTable`, the simulation and `verify` had copied the old rules, and follow the documents now.
Seven tests and the writer of fixtures claimed objects that had never reported. They send a report first, and assert what they did.
