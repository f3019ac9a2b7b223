# Five limits that no fix can remove

**Found by** a model's reading of the known issues: known 9, 38, 66 and 70, and half the nodes in 40. [The earlier arguments](bug-limit-5-what-cannot-be-known.md) were checked by looking for a fact that tells their histories apart. All five hold.

Each proof gives two histories in which the deciding nodes get the same inputs. A promise fixes the answer in the second, so the first gets that answer too. Each test shows the first, and is expected to fail.

## A `seq` from the future blocks its object

A sender uses 2T by mistake, and then T. Or it sent T and then 2T, and the first was delayed. There T must not apply, since an object never goes back in `seq`.

To reject 2T would break senders who count in microseconds, or by large steps: a `seq` has no unit. A later `fixTime` on T would hint at the mistake, but a phone's clock can jump back, and the promise has no exception for it.

`OpenLimitsTest.aSeqFromTheFutureBlocksNoLaterReport`

## Two voters of three wait for the third after a power cut

All lose power at entry N, and A and B return. Or only B lost power there, A and C committed N + 1, and A's disk was then rolled back to N. That is one bad disk, so N + 1 must survive, and only C has it.

A counter outside the data folder is rolled back with its machine. The ledger's disks are A's and C's too. A client that saw N + 1 need never call again. Receipts prove only a clean stop, since a power cut leaves no time to collect them.

`LedgerTest.twoVotersOfThreeServeAfterAPowerCut`

## An old report without `fixTime` revives a forgotten id

An object is removed at `seq` 2 and forgotten, and a late copy of its report 1 comes. Or a new object takes that id, and sends the same bytes. `forget` exists to allow that, so the report must apply.

To keep a trace of each id and reject both would undo `forget`, and take memory without bound. A bounded filter would in the end reject ids that were never used.

`OpenLimitsTest.aForgottenIdStillOutranksItsOldReports`

## An old majority serves after `recover`

A is cut off and recovered, while B and C run on. Or A has died. B and C hear nothing from A in both, and must survive the loss of one node.

Nor can A refuse: to A, the first history equals the death of B and C, for which `recover` exists. A lease from an outside witness would stop a healthy majority whenever that witness is away.

`OldMajorityTest.itAcknowledgesNothing`

## Losing half the nodes stops the cluster

Three nodes of six die. Or they run behind a partition. The other three then reach no majority, and a node without one must refuse.

This one rests on that rule alone: the half with most votes and the data could serve without a second history. Nodes that say that they stop, and those that an operator retires, already leave the count.

`LimitsTest.HalfOfTheNodesWithMostVotesAndACopyOfEachShard`
