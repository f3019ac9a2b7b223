# A leader behind a slow network was never replaced

Found by a tester of the core, run by a model.

**How it showed.** With 45 or 70 ms each way between the leader and all others, the whole cluster was stale and refused half its writes, for as long as that lasted.

**Cause.** A node was slow only for late timers or failing connections. The leader's long round trips merely widened its allowance for everybody else, and it sealed
healthy gateways for its own delay.

**Fix.** The voters [compare their pulses](bug-other-10-slow-leaders.md), so a leader can tell its own slow network from one that is slow for all. It hands over after about 5 s.

**Cost.** Results are stale for those seconds.

**Test.** `CutterTest.aLeaderBehindASlowNetworkHandsOver`.
