# A forwarder exited with "No answer in time"

**Found by** the independent recorded test, run by a model, in an overloaded cluster.

**Not reproduced for a running forwarder.** On real processes, one went on delivering after each of these:

- a pause of all three nodes for 22 s, and twelve pauses in a row;
- a cut of all links between them for 18 s;
- a kill of all for 14 s;
- three pauses of its own.

**Likely cause.** One that was started during the pause exited with 1 and the same words. That is meant: commands check at their start that the cluster answers.
The recorded test starts a new forwarder about once a minute, and all append to one log, so an exit at the start seems to follow deliveries. Its record was not kept, so this is not proved.

**Change.** Only [the manual](../../docs/fences.md), which now says so. `ForwardFaultsIT` has a forwarder outlast its node.
