# What stays open about slow and returning nodes

Each has a test that is expected to fail. None was attempted in code. K29 and K100 are in [their own file](bugs/bug-k29-k100-one-slow-node-keeps-all-stale.md).

| Id | Why it is open | Test |
|---|---|---|
| K130 | A write at a node that stands by is in no ticket until its gateway reads it, so the gateway keeps its proof 150 ms back. For the standby to vouch by itself, the leader would have to await its word whenever it has a caller. Among a thousand nodes, some one is always late. That needs a new design, and runs on many machines. | `BalancerTest.aCallerOfANodeThatStandsByCostsNoResultAnyOfItsMargin` |
| K41, its few milliseconds | A node that is heard must be believed at once, even if it hears nobody. So its first word after a partition tells of its refusals a round trip before it can learn that their retries have applied. To hold that word back, there or at the leader, would call results fresh while a failed write is known. | `FailedWritesTest.notEvenBetweenTwoSteps` |
| K106 | [1001](1001-why-full-links-do-not-recover.md) found that the backlog needs about 7 s to drain on a fifth of a link, and that the leader's link is the full one. Writers would have to avoid that gateway. | `ShortageTest.soDoLinksThatLongRoundsNearlyFill` |
| K32 | Only the node that refused a write has its rows, so nobody else can find the retry. Tickets would have to be handed to another gateway before the loss. | `DoubtsTest` |
| K12 | Voters change one seat at a time, so four come between three and five. It takes joint consensus, which must also fit the comparison of logs after a restart. | `AbsentPlacesTest` |
| K186 | Found by the independent test of slow nodes, run by a model, too late for a fix. `Voters.successor` only prefers voters without a bad link. A leader that is merely slow should stay if there is none. | `DrainTest.norDoesASlowSpellOfTheLeader` |
