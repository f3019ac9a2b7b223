# One list of problems

**The problem.** There were four judges of health. The leader's status had a list, the `status` command added lines of its own from the gateways' figures, the alerts had a metric for a few problems, and the log had none. So the map could be green while the command exited with 3, and a full disk reached nobody who did not run the command.

**Chosen.** The status's `problems` are the list.

- The command's own lines moved to `GatewayProblems`, so the API and the map have them. The command calls that class too: when it only printed, an independent test, run by a model, saw it call a late cluster of 0.8.0 healthy.
- The leader builds the status once a second, and for a fiftieth of the planner's time at most, unless that takes over 0.2 s. `ProblemWatch` counts the lines in the metric `problems`, and logs each that lasts 3 s, and its end. One alert covers all, so a new problem needs no new metric.
- `/settledz` reads the same status, whose `stopObstacle` the command prints.

**Rejected.**

- *A metric for each kind of problem.* It needs a kind in about forty places, and an alert for each, and the next problem would again have none. Problems that must wake somebody have their own metrics already.
- *`/settledz` fails on any problem.* A late forwarder, or a cluster in two zones, would block a rolling restart for good. So would full memory, whose remedy is a rolling restart.
- *The gateways' lines in the leader's own list.* A space's token is told that there are hidden problems if the list has any, and would so learn of other spaces' queries. They are added where a caller may see the whole cluster.

Two lines count as one problem in the log if they differ only in their figures.
