# Results were fresh without a write that failed beyond a partition

**Found by** a sweep of fresh seeds, as seeds 825469, 829040 and 827770. An independent review of the known issues, run by a model, found their three causes. None has been tried on real processes.

**How it showed.** A gateway sent progress that was not marked stale, and lacked a write that had been tried 506 to 529 ms before.

## A second leader of the minority (825469)

**Cause.** A leader may take a silent node for dead only once most members have answered it. `Speakers.onElected` took the last contact with the old leader for such an answer.
But most voters need not be most members, and the old leader may have been cut off for a while already. Each election in the minority so forgave the time before it.

**Fix.** Until most members have answered a leader, its cuts clear no more than the last leader's did.
The review's patch counted the age of every known speaker instead. That misses a node of which the new leader has no word, and makes all spaces stale for an old word that concerns one.

**Test.** `MinoritiesTest.aSecondLeaderOfTheMinorityDoesNotTakeTheOthersForDead`. A first version watched for a fresh result, and failed without the fix at only two of seven phases, since the window is 40 ms long. It now checks the time that each cut claims.

## A node that hears, but is not heard (829040)

**Cause.** A node without its leader's echo tells the witnesses of its failed writes. It told other nodes only if no witness had sent it anything for 200 ms. Behind a one-way cut the witnesses' messages keep coming.

**Fix.** It always tells those other nodes too, which deletes the timer. They are the gateways and at most 16 callers, and they are told only while the node has tickets and no echo from the leader.
The review's patch dated the witnesses by their echoes. But a witness that echoes may itself not reach the leader.

**Test.** `MinoritiesTest.aNodeThatHearsItsWitnessesInVainTurnsToTheOtherGateways`.

## The oracle counted nodes that were never admitted (827770)

**Cause.** `Earshot` counted two nodes that had started and never joined. So it took one node of three, with those two beside it, for the majority.

**Fix.** A node counts once a leader has sent it a view. It may pass messages on before that.

**Test.** `EarshotTest` shows both directions. A write in the true minority no longer counts. One in the true majority now counts, however many nodes wait outside, which the old oracle excused.
