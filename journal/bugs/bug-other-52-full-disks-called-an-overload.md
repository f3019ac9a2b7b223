# Full disks were called an overload (K146)

**Found by** the independent test of a new user's first day, run by a model.

**How it showed.** With two disks of three nearly full, writes were told of an overload, a silent ledger or a lost leader. No log line, metric or alert named the disks.

**Cause.** A gateway sees only that its writes wait, and had a fixed guess for each way of waiting. The leader knew, but put its problems into words only when somebody asked for the status.

**Fix.** While full disks keep a shard from committing, the leader's polls bring the gateways a sentence that replaces their guesses, and the status begins with it. The Java client repeats it for the writes that it gives up unsent, which were three quarters of all in a run on real processes. Each ledger node logs its own full disk, and exports `disk_room_bytes`. All other problems reach the log and the alerts too: see [the one list](../1320-one-list-of-problems.md).

**Cost.** An empty field in each poll, and a look at the reports in each of the planner's turns. In a disk's first 3 s of being full, the old guesses are still given.

**Test.** `SmallDiskTest.aWriteThatFailsForFullDisksIsToldSo` failed before. `BacklogCauseTest` has the client, and `deploy/alerts.test.yaml` has the alerts.
