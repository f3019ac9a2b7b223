# Repair forgot the nodes without a zone, and waited for a hung disk

**Found by** the independent test of membership, run by a model, from reading. The tests below confirmed both.

| How it showed | Cause | Fix |
|---|---|---|
| With two named zones and some nodes without `--zone`, the absence of those ended the rules for three zones. One zone could then get most votes, and commit alone. | The unnamed zone counted while present, but was never awaited. | It is awaited like any other, and `status` names the nodes to drain. A node that returns with its first zone leaves none behind. |
| After a lost node, shards stayed at two copies for as long as the spare node's disk hung. | The plan chose by health, which knows nothing of disks, and counted the spare's copies as under way. | A node whose disk has hung for 8 s is chosen last, as one that keeps crashing is, and holds up no other copying. |

**Cost.** A disk that hangs for 8 s has its copies moved. A keeper that is merely slow to read its disk at a start keeps them. So does one whose syncs are only slow: moving those copies too was tried, and `ShortageTest` showed that it adds work in a squeeze.

**Tests.** `AbsencesTest.nodesWithoutAZoneAreAwaitedLikeOneUntilTheyReturnInAnother` and `HungDiskTest` failed before. `AbsentPlacesTest.nodesWithoutAZoneKeepTheirVoteUntilTheyAreRetired` covers the votes.
