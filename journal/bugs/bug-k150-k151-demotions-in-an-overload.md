# Nodes were demoted, and the lead went round, while all were late

K150 was seen in a drill of 45 machines, and K151 in a scripted test. The independent review, made by a model, named their common cause.

**How it showed.** After an abrupt start, eight live gateways were unlisted as silent, and then came and went. Where leading made each voter slow, the lead went round for ever, in the end once in 256 s.

**Cause.** Only the resting of gateways asked whether most nodes were late. The verdicts "slow" and "silent" did not, and a slow leader always handed over.

**Fix.** `Overload` is now the one verdict, and `Health`, `Laggards`, `Flaps` and `Withdrawals` all go by it.

- While it holds, nobody is newly called slow for lateness, nor silent while it is still heard. Dead nodes and bad links count as before.
- If over a quarter of the gateways are overdue with their answers and yet follow the cuts, none of those is silent.
- A leader that gives up for its slowness leaves its delay in its record. One that is at most twice as late as two such leaders stays (`SlowLeaders`). Voters without such a record succeed first: on real processes the lead had else gone twice between two of them. The records go once a leader has kept up for 16 s.

**The exception.** A far leader makes every host look late, so with the plain rule it would never have left. A leader whose own delay is 25 ms, and stands out among the voters, is therefore not excused. At 50 ms, `CutterTest.aLeaderBehindASlowNetworkHandsOver` failed.

**Rejected.** To take any remembered rest for a slow spell as leader: among 200 nodes two have always rested, and a starved leader would have stayed.

**Cost.** A starved node keeps its regions for as long as an overload lasts, and 6 s more. Its twins serve meanwhile. A node that is heard but hears nobody stays listed in an overload until it is removed.
The record has one more field, which 0.8.0 ignores.

**Tests.** `OverloadTest`, and `CutterTest.andComesToRest`. On three real processes, with each leader stopped for 45 ms in every 60, the lead came to rest. K150 was not shown on real processes, and its drill was not run again.
