# Other cases in which most voters run and do not serve

They were known issues, beside [the clean stop](bug-hang-23-either-other-voter.md). **Three stay, since no rule can end them safely.** These are arguments, and no change was tried.

**A crash beside an absent place.** Voter c is away, a crashes and returns, and a and b wait for c.
Now let c return unseen by b, while a is cut off from b. Then a and c commit, a's folder is rolled back, and c is cut off again. To a and b that looks the same, and to go on would lose those commits with one bad disk.
The only way out is to take c's seat away beforehand. But then b and c can never serve without a, which trades this outage for another. See [the earlier fix](bug-restart-beside-absent-place.md), and `AbsentPlacesTest`.

**One of two voters is emptied, and the other restarts.** Now let the cluster grow to other nodes, drain and empty b in good order, and roll a back to when they were two.
To a and b that looks the same, and only one disk has gone bad, so to go on would start a second history. A drained node beside them could vouch only for what it has heard, and it may have been cut off since before the growth.
`SecondHistoryTest` has both orders, and the first stays expected to fail.

**Half of the nodes are lost.** Neither half can tell a loss from a cut, and at most one may serve. A tie-break would save one chosen half only, and would break the promise that a node without a majority refuses.
The same holds for half of the votes. Voters change one at a time, so on the way between three and five there are four, and in three places one of those has two.
`LimitsTest` and `AbsentPlacesTest` show these, and are expected to fail.

**`recover` in the upgrade from 0.5.0.** The survivor waits to convert its folder until most voters answer, and has no public port until then. It cannot tell lost voters from ones that still serve on 0.5.0.
But an empty node under a lost name counts. On real processes, two of three nodes of 0.5.0 were wiped. With one such stand-in, `recover` brought back all 2,000 objects, and writes applied.
So the manual was wrong to call that impossible, and now gives the step. It was one run, and has no test, since the fixtures hold no cluster of three.
