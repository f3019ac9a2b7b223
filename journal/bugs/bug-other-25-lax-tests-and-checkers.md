# Tests were loosened, and the checkers had exemptions

**Found by** two reviews of the lines that the tests had lost, one up to 0.6.0 and one since, each run by a model.

**How it showed.** All tests passed. `starling verify` printed PASSED even if every batch of queries failed.

**Cause.** When a sound change cost time or memory, its test was adapted, and the cost went unrecorded. Where a checker lacked an exact value, it allowed any.

## The tests

| Test | Restored | Outcome |
|---|---|---|
| `Senders` | The product's own verdict on staleness | It showed one stale step of 20 ms, now bounded |
| `StampsTest`, `LateHostsTest`, `HolesTest`, a backlog in `NarrowLinkTest`, a cut link in `DrillTest` | The first limits and faults | They pass |
| `DebtsTest`, `DrillTest`, `ManyMachinesTest` | Nothing is stale when a node returns | Expected to fail. On four cores one seed is stale for 975 ms |
| `DebtsTest`, `DoubtsTest`, `NarrowLinkTest`, `ReadinessTest` | A slow or silent gateway makes nobody stale | Expected to fail |
| `GrowthTest`, `HorizonTest`, `ResendTest`, `TokenFileTest`, `DrainTest` | The first limits, timing and unaided restart | Expected to fail |
| `TableTest` | A model without the table's limit on ties | Passes since loss-13's second fix |
| `FormatsTest` | New fields count, except in fixtures from before them | It passes |

Each expected failure has a twin that bounds today's cost, and a line in the [known issues](../../docs/known-issues.md).

## The checkers

| Exemption | Now | Planted in |
|---|---|---|
| Calls that always fail | `verify` is inconclusive until each of 12 kinds has succeeded | `SuccessesTest` |
| A batch got its first answer's snapshot | `MIXED_SNAPSHOTS` | `VerdictTest` |
| Members at any snapshot | As recent as any first answer | `FenceCases` |
| Any expiry beside a clock gap or unknown outcome | Bounded by the fix time, the gap and downtime | `FenceCases` |
| Any clock gap in `status` | The recorder's clock must bear out one that lasts 3 s | `VerdictTest` |
| The bench set no latest expiry | Exact, while acknowledgements rule out a downtime | `EventOracleTest` |
| Late tags in doubt could flicker, and no doubt had an `until` | The first sighting binds later answers, and must fit the `until` | the simulation's `OracleTest` |

## The fault tests

`ForwardFaultsIT` kills a forwarder, its broker and its node. `RecoveredSpacesTest` recovers spaces and a forwarder's position. `SeveralAddressesIT` looks up a name whose first address is silent. `UpkeepInFaultsTest` strikes bookmarks and `forget` with five kinds of fault. None found a bug. The balancers' check says when its own stalls make a missed limit inconclusive.

Nobody hears a paused gateway, so the scripts' pauses could fail with `TRIED_UNMARKED`. Listing it as cut off was undone, since that also excused what it refuses after it wakes. Its writes now count from the pause's end (a case in `VerdictTest`).

On four busy cores, three of five runs of `verify/partitions` reported `MINORITY_ANSWERED`. In the record that was examined, the progress had been made 3 s before the cut and had sat in a backlog. Allowing for the recorder's own stalls did not cure that. Progress is now dated by the newest ping or watch that its stream has answered, as other answers are by their requests (`VerdictTest.progressFromBeforeACutIsNoAnswerOfAMinority`, and two planted errors). CI runs that script and `verify/campaign` last, when the machine is quiet.

**Still missing.** Neither the random simulation nor `verify` uses sources or `forget`. The simulation checks no `until` for renewals without a key.
