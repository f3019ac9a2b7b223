# Sources silently stopped counting

**Found by** the independent tests of the operator's tools and of the connectors, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| After `recover` without a surviving voter, results were fresh although a source's reader had stopped. | Only the Raft log had the sources. | From level 6 on, the leader's polls tell every node of the registered ones, and each keeps them in a file. `recover` takes the newest word. |
| A source of a space that `recover` had lost passed to the next space that was made. | The surviving catalog was older than the log, and gave the number out again. | `recover` drops the sources and bookmarks of numbers that the catalog has not given. |
| One run of `ingest --until-caught-up` retired the source of a stopped, lasting run. | Both used one source. | Such a run has a source of its own. It reports to the other too if that is registered, and never ends it. |

**Not chosen.** A stand-in source after every such recovery would have made clusters stale that never had one.

**Cost.** Ten bytes in each heartbeat while there are sources, and a small file on each node. A source that was registered after a survivor's last poll is lost like the writes of that moment.
Bookmarks stay with the voters alone, so after such a recovery `ingest` stops until its group is reset.

**Tests.** `AfterADisasterTest.aSourceStillCountsAfterARecoveryWithoutAVoter` and `theSourceOfASpaceThatARecoveryLosesDoesNotPassToTheNext`, and `IngestBacklogIT.aRunThatOnlyCatchesUpLeavesTheSourceOfALastingOne`.

**The independent try** found that an interrupted `--until-caught-up` left a source that no lasting run spoke for, so its space stayed stale. Each kind of run now reports to the other's source (`aLastingRunSpeaksForTheSourceOfAnInterruptedCatchUp`).
