# The only host was kept out after two restarts

**Found by** a developer, following a lead from the independent test of members and roles, run by a model. [The fix for crash loops](bug-new-votes-1-crash-loop-on-the-second-machine.md) caused it.

**How it showed.** In the simulation, the only node of a second machine was also the only one with regions. After two restarts it was well, but was kept out, and the cluster refused. That can last 60 s.

**Cause.** The rule asked only whether the others could commit.

**Fix.** They must also be a majority, and have a host and a public port. Nobody is kept out during an outage.

**Cost.** None: without such a node the cluster does not serve.

**Test.** `CrashLoopsTest.theOnlyHostIsNotKeptOut`.
